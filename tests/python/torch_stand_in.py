"""As much of PyTorch as `predict` asks for, on NumPy. The tests that use it also run on PyTorch itself, if it is installed."""

import contextlib
import copy
import sys
from types import SimpleNamespace

import numpy as np


class Tensor:
    device = SimpleNamespace(type="cpu")

    def __init__(self, data):
        self.array, self.dtype = data, data.dtype

    data = property(fset=lambda self, other: self.__init__(other.array))
    ndim = property(lambda self: self.array.ndim)
    detach = cpu = lambda self: self

    def to(self, _, dtype):
        return Tensor(self.array.astype(dtype))

    def float(self):
        return self.to(None, np.float32)

    def numpy(self):
        return self.array

    def is_floating_point(self):
        return self.dtype.kind == "f"

    def __getitem__(self, index):
        return Tensor(self.array[index])


class Module:
    def __init__(self):
        self.training = True

    def named_children(self):
        return [(name, value) for name, value in vars(self).items() if isinstance(value, Module)]

    def parameters(self):
        yield from (value for value in vars(self).values() if isinstance(value, Tensor))
        for _, child in self.named_children():
            yield from child.parameters()

    def buffers(self):
        return iter(())

    def train(self, mode=True):
        self.training = mode
        for _, child in self.named_children():
            child.train(mode)
        return self

    def eval(self):
        return self.train(False)

    def __call__(self, batch):
        return self.forward(batch)

    def operators(self):
        """What a recording of it holds: each operator's name, and its arguments."""
        return [operator for _, child in self.named_children() for operator in child.operators()]


class Sequential(Module):
    def __init__(self, *layers):
        super().__init__()
        for layer in layers:
            self.append(layer)

    def append(self, layer):
        setattr(self, str(len(self.named_children())), layer)

    def __getitem__(self, place):
        return getattr(self, str(place))

    def forward(self, batch):
        for _, layer in self.named_children():
            batch = layer(batch)
        return batch


class Conv2d(Module):
    def __init__(self, bands, classes, side, bias):
        super().__init__()
        self.weight = Tensor(np.zeros((classes, bands, side, side), np.float32))

    def forward(self, batch):
        return Tensor(np.einsum("cb,nbyx->ncyx", self.weight.array[..., 0, 0], batch.array))


class Dropout(Module):
    def __init__(self, p):
        super().__init__()
        self.p = p

    def forward(self, batch):
        is_kept = np.random.default_rng(0).random(batch.array.shape) > self.p
        return Tensor(batch.array * is_kept / (1 - self.p)) if self.training else batch

    def operators(self):
        return [("aten::dropout", {"input": "x", "p": self.p, "train": self.training})]


class BatchNorm2d(Module):
    def __init__(self, _):
        super().__init__()

    def forward(self, batch):
        values, axes = batch.array, {"axis": (0, 2, 3), "keepdims": True}
        return Tensor((values - values.mean(**axes)) / values.std(**axes)) if self.training else batch

    def operators(self):
        return [("aten::batch_norm", {"input": "x", "running_mean": "mean", "training": self.training})]


class GraphModule(Module):
    """As torch.export makes it: it says that it is training, and cannot be told otherwise."""

    def __init__(self, recorded):
        super().__init__()

        def node(arguments):
            schema = SimpleNamespace(arguments=[SimpleNamespace(name=name) for name in arguments])
            return SimpleNamespace(target=SimpleNamespace(_schema=schema), args=tuple(arguments.values()), kwargs={})

        def refuse(*_):
            raise NotImplementedError("Calling eval() is not supported yet.")

        self.graph = SimpleNamespace(nodes=[node(arguments) for _, arguments in recorded.operators()])
        self.forward, self.train, self.eval = recorded.forward, refuse, refuse


class ExportedProgram:
    def __init__(self, module, _):
        self.recorded = copy.deepcopy(module)

    def module(self):
        return GraphModule(self.recorded)


class ScriptModule(Module):
    """As torch.jit.trace makes it: its flag changes nothing of what was recorded."""

    def __init__(self, module, *_, check_trace):
        self.training, recorded = module.training, copy.deepcopy(module)

        def value(constant):
            return SimpleNamespace(toIValue=lambda: constant, type=lambda: SimpleNamespace(kind=lambda: "TensorType"))

        def nodes(wanted):
            found = [arguments for name, arguments in recorded.operators() if name == wanted]
            return [SimpleNamespace(namedInput=lambda name, given=given: value(given[name])) for given in found]

        self.forward, self.inlined_graph = recorded.forward, SimpleNamespace(findAllNodes=nodes)


def freeze(module, optimize_numerics):
    del module.training
    return module


def install(monkeypatch):
    threads = [8]
    layers = {kind.__name__: kind for kind in (Module, Sequential, Conv2d, Dropout, BatchNorm2d)}
    torch = SimpleNamespace(
        Tensor=Tensor,
        from_numpy=Tensor,
        empty=lambda size: Tensor(np.empty(size, np.float32)),
        stack=lambda tensors: Tensor(np.stack([tensor.array for tensor in tensors])),
        inference_mode=contextlib.nullcontext,
        get_num_threads=lambda: threads[-1],
        set_num_threads=threads.append,
        nn=SimpleNamespace(**layers),
        fx=SimpleNamespace(GraphModule=GraphModule),
        jit=SimpleNamespace(ScriptModule=ScriptModule, trace=ScriptModule, freeze=freeze),
        export=SimpleNamespace(ExportedProgram=ExportedProgram, export=ExportedProgram),
    )
    monkeypatch.setitem(sys.modules, "torch", torch)
    monkeypatch.setitem(sys.modules, "torch.export", torch.export)
    return torch
