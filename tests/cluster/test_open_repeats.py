"""Steps that are hard to repeat. docs/known-issues.md lists the bugs that are open."""

import pytest

import jobs
import rasters
import seamline
from scripts import YEARS, Team

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def team_at(tmp_path):
    (tmp_path / "maps").mkdir()
    return Team(tmp_path, tmp_path / "maps", "map.tif")


@pytest.mark.parametrize("goal", ["learn", "label"])
def test_a_repeated_call_gives_its_result(goal):
    def call(seed):
        truth, logits = rasters.speckled(seed, 32, 32, 3, 8)
        how = {"threads": 1, "state": f"state{seed}"}
        if goal == "learn":
            return seamline.learn([seamline.Scene(logits, truth)], "w.json", labels=3, max_rounds=2, **how).weights
        return seamline.label(logits, "map.npy", scores="logits", **how).labels.tolist()

    first = call(1)
    call(2)
    assert call(1) == first


@pytest.mark.known_bug("AO6", fails_with="only a part")
def test_a_script_that_begins_with_a_trial_can_be_repeated(tmp_path):
    team, trial = team_at(tmp_path), ("--window", "0,0,32x32")
    label = *team.model(YEARS), "-o", team.out, "--threads", 1
    for words in [(*label, *trial, "--state", "trial"), (*label, *team.correct(), "--state", "whole")] * 2:
        jobs.succeed(*words)
    assert team.is_corrected(YEARS)
