# N39. `predict` did not know an ONNX model by the weights beside it

**How it showed.** An ONNX model may keep its weights in other files, and its own bytes then stay the same when it is trained again. Such a model was checked on only one stored window.

**The cause.** The digest covered only the `.onnx` file.

**The fix.** The files that a model's tensors name count among the weights that a network [refers to](N7-N25-another-networks-output.md). If one has changed, every stored window is made again and compared.

**The test.** `python/test_predict.py::test_an_onnx_file_is_also_known_by_the_weights_beside_it`.

**The cost.** Each call reads those files once.
