# Where the time goes at full size
<!-- topic: Speed -->

**The questions, written before the run.** With leaders placed by cost over speed, links that drain, a budget for background work and the copy's two streams, do 35 uneven machines carry the whole peak?
How far is a call from the limit, and in which stage? Does the heal of a 90 s cut still fail calls? How long does a lost datacenter take? One machine cannot say: it carries a third of the load, and its hops cost microseconds.
