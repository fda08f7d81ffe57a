# `queue apply` created a topic before its subscriptions

**Found by** a model tester, by reading. A producer that was already retrying got its sends confirmed as soon as the topic existed, and they reached no queue or only some.
If a subscription was refused, that state lasted until the file was corrected.

**Cause.** No request could create a topic with subscriptions, although both are one record of the controller.

**Fix.** `PutTopic.initial_subscriptions` is checked like single subscriptions, and written with the new record. The steps for the subscriptions follow as before, and then change nothing.
So the field needs no feature level: a controller of release 0.4 ignores it, and those steps do the work.

**Rejected.** Creating the topic in a state that refuses sends. It needs a field in the catalog, and a run that stops midway would leave that state.

**Cost.** An overload of `TopicAdmin.putTopic`. The subscriptions of a new topic are in its audit line instead of their own.

**Test.** `CatalogConfirmationTest.newTopicAcceptsNoSendBeforeItHasItsSubscriptions`, which was expected to fail.
