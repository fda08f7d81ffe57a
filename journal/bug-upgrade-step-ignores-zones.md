# An upgrade step put the controller's majority into one zone

**Found by** a model tester. The changelog told every cluster of five or more brokers to configure five controller replicas. With the zones
a, a, a, b and c, the loss of zone a then stopped the controller, which three replicas had survived.

**Cause.** Only the automatic count considers zones, and the step did not say so.

**Fix.** The instructions ask for five only if they fit with at most two per zone. A configured count is still obeyed, because five replicas
tolerate any two failed brokers, which an operator may prefer.

**Test.** None: the behaviour is unchanged.
