"""PyTorch's modules, as written, scripted, traced, frozen or exported. Whoever has one has imported PyTorch."""

from __future__ import annotations

import contextlib
import itertools
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from ._errors import BadInput

# The operators of a TorchScript graph that behave otherwise in training.
NORM, DROPOUTS = (
    "aten::batch_norm",
    ("aten::dropout", "aten::dropout_", "aten::feature_dropout", "aten::feature_dropout_"),
)


def as_torch_module(network: Any) -> Any | None:
    """The module that a network is or holds, if it is PyTorch's."""
    if (torch := sys.modules.get("torch")) is None:
        return None
    exported: Any = getattr(sys.modules.get("torch.export"), "ExportedProgram", ())
    if isinstance(network, exported):
        return network.module()
    return network if isinstance(network, torch.nn.Module) else None


def check_mode(module: Any, name: str = "") -> None:
    """Refuses a module of which any part is in training mode, or was when its graph was recorded."""
    what = f"the part {name} of the PyTorch module" if name else "the PyTorch module"
    if any(map(is_training_step, recorded_steps(module))):
        raise BadInput(
            f"{what} was recorded in training mode, where dropout and batch norms spoil it; "
            "call eval() before you trace or export it"
        )
    # torch.export forbids eval() on its modules, whose flags always say that they are training.
    if "eval" in vars(module):
        return
    # A frozen module has no flag, since only one in evaluation mode can be frozen.
    if getattr(module, "training", False):
        fix = "call the module's eval() after all its parts are in place"
        raise BadInput(f"{what} is in training mode, where dropout and batch norms spoil it; {fix}")
    for child_name, child in module.named_children():
        check_mode(child, f"{name}.{child_name}" if name else child_name)


def is_training_step(arguments: Mapping[str, Any]) -> bool:
    """A batch norm that keeps no statistics, and a dropout of nothing, are the same in both modes."""
    is_norm = arguments.get("training") is True and arguments.get("running_mean") is not None
    is_dropout = (arguments.get("train") is True or arguments.get("training") is True) and arguments.get("p")
    return is_norm or bool(is_dropout)


def recorded_steps(module: Any) -> Iterator[Mapping[str, Any]]:
    """The arguments, by name, of the operators in a module's graph. Most modules have no graph."""
    torch = sys.modules["torch"]
    if isinstance(module, torch.fx.GraphModule):
        for node in module.graph.nodes:
            declared = getattr(getattr(node.target, "_schema", None), "arguments", ())
            yield {argument.name: value for argument, value in zip(declared, node.args, strict=False)} | node.kwargs
    elif isinstance(module, torch.jit.ScriptModule) and (graph := getattr(module, "inlined_graph", None)):
        for node in graph.findAllNodes(NORM):
            has_statistics = node.namedInput("running_mean").type().kind() != "NoneType"
            yield {"training": node.namedInput("training").toIValue(), "running_mean": has_statistics or None}
        for node in itertools.chain.from_iterable(map(graph.findAllNodes, DROPOUTS)):
            yield {key: node.namedInput(key).toIValue() for key in ("train", "p")}


def typical_tensor(module: Any) -> Any:
    """A tensor on the module's device, and of its precision."""
    tensors = itertools.chain(module.parameters(), module.buffers())
    return next((tensor for tensor in tensors if tensor.is_floating_point()), sys.modules["torch"].empty(0))


@contextlib.contextmanager
def torch_threads(threads: int) -> Iterator[None]:
    """Limits the threads for each caller of PyTorch, which a network of any kind may be."""
    if (torch := sys.modules.get("torch")) is None:
        yield
        return
    before = torch.get_num_threads()
    torch.set_num_threads(min(threads, before))
    try:
        yield
    finally:
        torch.set_num_threads(before)
