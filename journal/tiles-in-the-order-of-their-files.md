# Tiles in the order of their files
<!-- Data in and out: How a cluster reads strips and stacks about once, with the same answer -->

## The problem

Tiles were run and dealt by their numbers, so each node had a square. On [rented machines](a-country-on-rented-machines.md), eight nodes each read the whole width of a TIFF's strips, which was 7.7 times its bytes, and the job never ended. A stack of 180 COGs took 181 requests for each short row of each square, and cost 9.1 cents a gigapixel where 3 are allowed.

## The design

| Option | |
|---|---|
| Number the tiles by rows | Numbers shape the tree of cells, and are in proofs. The layout would change the answer |
| Keep the shards, and deal and run them by rows | A shard is a square of up to 30 x 30 tiles, and so many rows of strips fit nowhere |
| Give a shard a list of tiles | Shards, loans, territories, eviction and reports all work on ranges |
| **Give the protocol other numbers** | Chosen. A tile's *position* is its rank in an order. One wrapper turns positions into numbers, and a request for outputs goes the other way |

The order is part of the job's stored needs. A job of an earlier release has none, which means by number.
