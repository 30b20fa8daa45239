# L602. `predict` assumed a network's output, weights and mode

Four wrong answers, all with exit code 0, had one cause: `predict` looked at the usual case, and never asked the network.

| It assumed | What happened | Now |
|---|---|---|
| An ONNX file's first output holds the logits | Of `aux` and `logits` it stored `aux`, and 12% of the pixels were right | One rule picks from ONNX files, dicts and tuples: the only output, the only one with a usual name, or the one in `network_output=`. Anything else is refused |
| An ONNX file's bytes are all of it | Ray's workers took the weights of another export in their current folder | The files that it names are sent along, and opened in a temporary folder. Bytes that name such files are refused |
| Labels have an integer type | An argmax that was cast to floats gave a store of two classes | One band of whole numbers is labels, in any type |
| A module's own flag gives its mode | A head that was replaced after `eval()` ran its batch norm in training mode, and 36% of the pixels were right | Every part is asked. A traced or exported module is judged by the arguments in its graph, since its flags say nothing |

The same look mended three refusals. Exported modules always say that they are training, frozen ones have no flag, and an ONNX network may take half floats or bytes.

**Not chosen.** To send only the ONNX file's absolute path is simpler, but another machine may have another export there. To call `eval()` ourselves would change the caller's module, and do nothing for a recorded graph. To watch the operators of a first call would see through every wrapper, but only a private interface of PyTorch allows it. So a module inside a plain function is not checked.

**Threads.** Without a number, ONNX Runtime binds a thread to each core of the machine, whatever the process's affinity. It is now given the cores that the callers leave, and does not spin. PyTorch's threads are divided among the callers. Confined to four cores of a busy machine, a U-Net on 3,072 x 3,072 pixels took 7.7 s of CPU time where 0.5.0 took 31.8, and 2.8 s against 3.3 by the clock. These are single runs.

**Tests.** `tests/python/test_kinds_of_network.py`. Those of PyTorch run on a stand-in, and also on PyTorch wherever it is installed. They passed on 2.10.
