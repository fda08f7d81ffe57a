"""The names and settings of the workload's queues, as in Queues.java and FeatureWorkloads.java."""

DEAD_LETTER = "p.dead-letter"
REDRIVEN = "p.redriven"
REDRIVEN_MAX_ATTEMPTS = 2
PARKED = "p.parked"
PURGED = "p.purged"
LAGGING = "p.lagging"
TIMERS = "p.timers"
MESSAGE_TTL = "p.ttl"
MESSAGE_TTL_SECONDS = 6
EXPIRED = "p.expired"
PACED = "p.paced"
PACED_DELIVERIES_PER_SECOND = 50
SHORT_WINDOW = "p.in5"
SHORT_WINDOW_SECONDS = 2
QUOTA = "p.quota.in"
MAX_COUNTED_QUEUES = 3
TOPIC = "p.events"
SUBSCRIBED = "p.sub-all"
FILTERED = "p.sub-red"
TOGGLED = "p.sub-toggled"
SUBSCRIBERS = (SUBSCRIBED, FILTERED, TOGGLED)
