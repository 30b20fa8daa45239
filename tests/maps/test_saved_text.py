"""Legends, weights, lists, UAI models and their evidence, as editors and other programs save them."""

import numpy as np
import pytest

import chips
import jobs
import rasters
from chips import LOGITS, NAMES, TRUTH, label, legend, refusal, write

pytestmark = pytest.mark.filterwarnings("ignore")

NETWORK = "BAYES\n2\n2 2\n2\n1 0\n2 0 1\n\n2\n0.3 0.7\n4\n{}\n"


def saved(path, text, encoding="utf-8"):
    path.write_text(text, encoding)
    return path


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_a_byte_order_mark_changes_no_result(tmp_path, encoding):
    model, (_, names) = chips.in_format("list", tmp_path, LOGITS), legend(tmp_path, ["forêt", *NAMES[1:]])
    features = write(tmp_path / "scenes/a/features.tif", LOGITS, transform=None, crs=None)
    write(tmp_path / "scenes/a/annotations.tif", np.uint8(TRUTH))
    jobs.succeed("learn", tmp_path / "scenes", "--legend", names, "--max-rounds", 2, "-o", tmp_path / "w.json")
    network = saved(tmp_path / "net.uai", NETWORK.format("0.95 0.05 0.6 0.4"))
    evidence = saved(tmp_path / "net.evid", "1 1 1\n")
    world = saved(features.with_suffix(".tfw"), "10\n0\n0\n-10\n500005\n3999995\n")

    def results():
        assert label(tmp_path, model, "--legend", names).shows(TRUTH)
        assert label(tmp_path, features).transform == chips.TRANSFORM
        weighted = jobs.label(features, "--weights", tmp_path / "w.json")
        return weighted.answer, jobs.label(network, "--evidence", evidence).answer

    clean = results()
    for path in model, names, tmp_path / "w.json", network, evidence, world:
        saved(path, "\ufeff" + path.read_text("utf-8").replace("\n", "\r\n"), encoding)
    assert results() == clean


def test_a_legend_may_write_its_codes_with_a_decimal_point(tmp_path):
    classes = [{"name": name, "value": 10.0 + number} for number, name in enumerate(NAMES)]
    assert label(tmp_path, write(tmp_path / "a.tif", LOGITS), *legend(tmp_path, classes)).shows(TRUTH + 10)


@pytest.mark.parametrize(
    "first, encoding, words",
    [
        ("forêt", "cp1252", "save it as UTF-8"),
        ("open\twater", "utf-8", "has a tab"),
        ({"name": "water", "value": 10.5}, "utf-8", "10.5 is no whole number"),
    ],
)
def test_what_is_wrong_with_a_legend_is_named(tmp_path, first, encoding, words):
    assert words in refusal(
        tmp_path, write(tmp_path / "a.tif", LOGITS), *legend(tmp_path, [first, *NAMES[1:]], encoding)
    )


def test_a_bayesian_network_whose_rows_are_no_distributions_is_refused(tmp_path):
    """pgmpy writes a table with its child slowest. The prior of the first variable, 0.3, would come out as 0.596."""
    network = saved(tmp_path / "net.uai", NETWORK.format("0.95 0.6 0.05 0.4"))
    assert "adds up to 1.550" in rasters.refusal("marginals", network, "-o", tmp_path / "net.MAR")
    jobs.succeed("marginals", network, "--trust-input", "-o", tmp_path / "net.npy")
    assert np.load(tmp_path / "net.npy")[0, 0] == pytest.approx(0.596, abs=1e-3)


@pytest.mark.parametrize("table", ["0.95 0 0.6 0", "0.67 0.34 0.6 0.4"], ids=["with evidence worked in", "rounded"])
def test_a_row_may_add_up_to_less_than_1_or_be_rounded(tmp_path, table):
    assert jobs.label(saved(tmp_path / "net.uai", NETWORK.format(table))).labels.tolist() == [1, 0]


def test_an_empty_file_is_not_taken_for_no_evidence(tmp_path):
    network = saved(tmp_path / "net.uai", NETWORK.format("0.95 0.05 0.6 0.4"))
    empty, none = saved(tmp_path / "empty.evid", "\n"), saved(tmp_path / "none.evid", "0\n")
    assert "is empty" in rasters.refusal("label", network, "--evidence", empty, "-o", tmp_path / "net.npy")
    for flags in (none,), (empty, "--trust-input"):
        assert jobs.label(network, "--evidence", *flags).answer == jobs.label(network).answer
