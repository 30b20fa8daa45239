# A country on rented machines
<!-- Checking and measuring: What does a gigapixel cost when the store is on other machines? -->

**What one machine could not tell.** On one machine the store's bytes cross no network, all nodes share a page cache, and 32 cores must also serve the store. The bill is for rented cores, idle or not, so these questions need separate machines:

1. How much of the bill is a job's fixed cost, and how much a pixel's? Two sizes of the country's layout tell them apart.
2. Where do the rented seconds go when each machine runs one node of eight threads, and every byte comes over the network?
3. What do a programme's own layouts cost, calm and with faults, against the goal of 3 cents?

Eight machines of 8 cores are the fewest that have three core nodes and more workers than those. Four more serve the store, and are not billed.
