# A reader of the feed could note the topic `*`

**Found by** a model's reading of the server, and then shown on a replica.

**How it showed.** That name stands for the topics from before the raise. A reader's note of it was taken, and exporters then read it as the cluster's own word on which lines to split.

**Cause.** It was stored and found like any other topic.

**Fix.** A replica refuses to note it, and works out the answer itself.

**Test.** `TestARaisedClusterMayHaveUnnotedTopicsUntilNow`.

**Cost.** None. Kafka allows no topic of that name.
