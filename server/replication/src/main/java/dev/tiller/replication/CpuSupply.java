package dev.tiller.replication;

/** How much of a broker's cores a hypervisor or other processes take. */
public enum CpuSupply {
  SUFFICIENT,
  /** The broker keeps up, but would be no better leader than a starved one. */
  REDUCED,
  /** Its loops fall behind, so it resigns its leaderships. */
  STARVED
}
