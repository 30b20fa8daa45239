# `predict` in a pipeline
<!-- For its users: Why could `predict` not use more than 20 windows a second, and what does a window cost now? -->

**The problem.** In an object store a window cost seven requests, and the driver checked each finished window in turn, so no number of workers made more than 20 a second. With 180 classes the softmax in NumPy and two copies cost more than the network itself.

| Change | What it gains by itself |
|---|---|
| A run finds its chunks by one listing, and checks by another at the end | A window costs one conditional PUT. A test counts under 1.05 requests a window for 1,200 windows, and under 100 in all to resume |
| The driver looks only for the 1st, 2nd, 4th, 8th ... finished window | It no longer limits the rate, and workers that write to a disk of their own still fail early |
| Reading, the network and storing each have threads | A slow store no longer holds the network up. The network still sees the windows in order |
| A Ray task has about four seconds of windows | The same pipeline runs inside each task. With one window a task, a GPU would wait for every PUT |
| The softmax in Rust, a row at a time, straight into the chunk | From 462 ns a pixel and 135 for the copies to about 230 |
| Asking for the next classes' rows ahead, and reusing the chunks' memory | The softmax falls to about 145 ns. Page faults had cost as much again |

The times are with 180 classes on a busy machine, from `perf` on `benches/predict.py`.

**The target of 1.5 times the bare network on a CPU is missed.** It is 1.9 on that machine. zstd at level 1 takes about 300 ns of a network's 730, on this network's flat output, so even a free softmax would leave 1.45. I had guessed that its settings would help:

| zstd | ns a pixel | Bytes a pixel |
|---|---|---|
| Level 1 | 288 | 18.3 |
| Matches of 7, a table of 256 entries | 250 | 19.3 |
| The same with 4,096 entries, and acceleration 4 | 235 | 28.4 |

The store is written once and read every night, so level 1 stays. On a confident network's output it takes 65 ns.

**On a GPU,** windows go in batches of eight, halved whenever a call fails, and a PyTorch tensor becomes bytes before it leaves the device. Until some window has shown that the output is logits, floats still come back for that check. An ONNX session's softmax stays on the host, since moving it would mean editing the user's graph. No GPU could be had, so `tests/python/test_predict_on_a_gpu.py` has never run, and the batching has been tested only with a stand-in for a session.
