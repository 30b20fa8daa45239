# Numbers at a temperature
<!-- Marginals and learning on grids: How floats can be fast, true, and the same on every processor -->

**The problem.** Learning wants the fastest pass there is, on edges of a few nats. `marginals` must also take an edge of 2^20 at T = 1, and
be exact on a chain whose scores of 30,000 cancel. Both must give the same bits on every processor, and a bound that rounding cannot break.

## Two kinds of number, one kernel
| | Range | A pass at 5 labels | At 180 |
|---|---|---|---|
| Odds in `f32`: no exp or ln, one root | Edges up to 10 nats | 25 ns a pixel | 300 ns |
| Logarithms in `f64` | Any | 264 ns | 3,100 ns; 840 when cold, where most vectors are skipped |

(`examples/rounds.rs` at 2d4e8dd, T = 50, on a loaded host; a tolerance of 9e-6 forces the second.) Neither can stand in for the other, so the
passes are written once over a trait with `times`, `plus` and `over`, and a test holds the two to the same beliefs. Logarithms in
`f32` were not built: beside 30,000 they resolve 0.002 nats.

Floats are safe here because IEEE sums, products, quotients and roots are the same everywhere, Rust never fuses or reorders them, and
the number of lanes is fixed by the job, not by the processor. Each tile adds a worst-case allowance for rounding, about 2e-5 nats a pixel
with odds, and rounds up to an integer before anything is summed across tiles.

Below T = (65,535 + dearest edge) / 2^36 even an `f64` cannot tell ties apart. Such a job runs at that temperature and scales its bound,
which stays true since T log Z grows with T.

## The compiler would not do it for us
The first version had arrays of eight floats and trusted the compiler to vectorise them.

- With everything inlined into one function for each instruction set, the crate took **seven minutes** to compile. Making each pass, and each `exp`
  of the wide kernel, a function of its own brought that to ten seconds.
- A profile then showed a third of the time in `exp`, one lane at a time behind branches, and some sums two lanes at a time.

Explicit registers (6e794dc, against 8a0353d) halved the time of a round of three passes: from 1,036 to 544 ns a pixel and pass at 180 labels, from 92
to 49 at 5, and from 2,583 to 1,227 when cold. (That commit also has 16 lanes for odds, and prefetches.) `exp` and `ln` are still written once, over a trait that a single float has too,
and the plain twin is the same code on pairs of pairs of single floats.

We expected tiles that fit the cache to be faster. They are not: 256 x 256 pixels of 180 labels took 10.7, 10.3, 10.1 and 10.3
core-seconds to converge in tiles of 32, 48, 64 and 128. What small tiles save, their seams cost.
