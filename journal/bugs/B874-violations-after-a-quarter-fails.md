# B874: two violations after a quarter of 256 switches lost power

**The question for a cluster.** A run needs 32 idle cores. What are the violations, and are they losses?
