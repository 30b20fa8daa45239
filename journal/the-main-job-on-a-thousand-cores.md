# The main job on a thousand cores
<!-- Checking and measuring: Where does the time go on the full fleet, and what is the least that it could take? -->

**What fewer machines could not tell.** [On 64 cores](a-country-on-rented-machines.md) a gigapixel cost 0.55 cents, with the fixed costs of a small job in it. That leaves these questions, which only the full fleet of 125 machines can answer:

1. Does a pixel cost the same there, or do the store's rate, the leader or the single publisher take over?
2. How long is each phase's tail, and why are the last machines last?
3. Is a whole country admitted, and at what rate does it run?
4. What do the loss of a zone and an outage of the store cost, and how long do other users wait?

A run on a dozen machines comes first. It tells how many machines the store needs, so that it is not what we measure.
