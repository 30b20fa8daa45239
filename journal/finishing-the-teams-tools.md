# Finishing the team's tools
<!-- Checking and measuring: The page beside Dask's and Ray's, the operator's lifetime, PyTorch, and small jobs beside a huge one -->

## The guide under the map
The node that serves the page reads the guide at full resolution and sends every n-th pixel. A picture therefore costs as much as the area that it spans, and none is
made from further away than 16 pixels a dot. Reading a COG's overviews would lift that limit, but our readers know only the full resolution, and the image is
wanted for judging borders, which takes a close look. A viewer may not have a node open an input, so the request needs the role `user`, and from the page its CSRF token.

## Beside Dask and Ray
We ran a few hundred short tasks on three workers of each, and looked at all three pages in Chromium at 1500 x 900.

| | Dask | Ray | Seamline |
|---|---|---|---|
| Progress | A bar, with counts by state | A bar, with counts by state | The same counts, and where those tiles lie |
| Time left, on the first screen | No | No | Yes, for the round |
| The result so far | No | No | The map, the gap and the bound |
| Each worker over time | **The task stream**, where a stall of 1.5 s stood out at once | Not on the job's page | Only the load at this moment |
| The job's log | Not on the first screen | **On the job's page** | Was only a command |

We took the log from Ray. The comparison also showed that at this width our table of jobs cut off the name, which is what people look for, so that now comes second.
Dask's task stream is better than anything that we have for seeing who waits for whom, and we have not built one.

## The operator's lifetime
The leader could apply its own setting to every ended job. Then a mistyped flag on one node would delete the team's results as soon as that node led. Instead the node that
takes a job writes the lifetime into it, unless its owner gave one. It shows in `status`, and it never reaches back to older jobs, for which there is `forget --older-than`.

## PyTorch
`predict` had never met a real module. PyTorch's own index of CPU wheels is out of our reach, so we used Debian's CPU build of 1.13. A small convolutional network, plain and as TorchScript, gave the
likeliest class of one pass over the whole image at every inner pixel. Three ordinary kinds of module failed: weights in float64, weights in bfloat16, and a dict for an output, as torchvision's
models give. All three work now. This is not part of `make test`, and neither PyTorch 2 nor a GPU has been tried.

## Cancelling on Ray
`test_on_ray_through_the_death_of_a_worker` once took its whole process down. Ray's log had the cause: after a window had failed, `predict` cancelled the others, one of them was
sent to a worker all the same, and Ray 2.61 aborted on its reply ("Tried to complete task that was not pending"). A user would have lost their notebook.
`predict` now cancels nothing, and waits for the few windows that it has sent. The test is unchanged.

## Small jobs beside a huge one
The bar is that the slowest 1% of thirty users' small jobs be no slower than at 9374bb4. These are runs of `benches/fair_shares.py`, old and new alternately, on an idle machine of 32 cores.

Our first comparison was not a fair one. Each run had a fresh seed, although [the seed decides more than most changes do](fair-shares.md#why-one-run-used-all-of-its-allowance). And each build ran the largest job that it admits,
which is 41,688 pixels square for the old and 108,183 for the new. In 30 s the old gave 1.22, 1.03 and 0.86 s, and the new (782e4e6) gave 1.43, 5.95 and 1.54 s.

With the same huge job and the same seeds (`--side 41688 --seconds 25`):

| Seed | 9374bb4 | 4b5ab6e | Jobs finished, old | New |
|---|---|---|---|---|
| 10955 | 1.41 s | 1.10 s | 673 | 745 |
| 11116 | 4.38 s | 2.72 s | 217 | 317 |
| 11185 | 0.75 s | **0.82 s** | 797 | 734 |

So the new build is quicker on two seeds and 9% slower on the third. The larger job does cost something: on seed 11116 it gave 5.95 s, which is 1.05 of the allowance, and the machine's
processor time shows that the solver's threads were not kept busy. That job has 10,526 shards. In a profile of the protocol's threads under it, the two largest entries were `Run::load` and `Run::with` of the worker, with 12% each.
We did not find the cause.

The huge job's own pace in the crowd seemed to have fallen from about 43% to 8%. Part of that was the benchmark: the first tenth of a job's progress stands for the quick opening of its tiles, and it fell into the
time that was measured without the crowd. The benchmark now waits for that tenth. One run of each, on a busy machine with one thread a node, then gave 44% for the old build and 24% for the new. So the huge job does
get less than before, about an equal share with the three busy users, and some of the small jobs' gain may come from that.
