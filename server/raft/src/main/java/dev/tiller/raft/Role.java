package dev.tiller.raft;

/** The role of a replica in its current term. A learner is a follower that is not a voter. */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
