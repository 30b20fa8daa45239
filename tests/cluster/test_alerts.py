"""The alert rules in deploy/, as Prometheus's own tool evaluates them."""

import json
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest

RULES = Path(__file__).resolve().parents[2] / "deploy/alerts.yml"
CALM = {
    'seamline_ready{instance="a"}': "1x90",
    'seamline_ready{instance="b"}': "1x90",
    'seamline_jobs{state="paused"}': "0x90",
    'seamline_jobs{state="queued"}': "0x90",
    'seamline_jobs{state="failed"}': "2x90",
    'seamline_node_straggling{node="b"}': "0x90",
}
FAULTS = {
    "": {},
    "SeamlineUnreachable": dict.fromkeys(CALM, "0x3"),
    "SeamlineHasNoLeader": {name: "1x80 0x9" for name in CALM if "ready" in name},
    "SeamlineNodeCutOff": {'seamline_ready{instance="b"}': "1x80 0x9"},
    "SeamlineJobPaused": {'seamline_jobs{state="paused"}': "0x80 1x9"},
    "SeamlineJobFailed": {'seamline_jobs{state="failed"}': "2x80 3x9"},
    "SeamlineNodeStraggles": {'seamline_node_straggling{node="b"}': "1x90"},
    "SeamlineQueueIsLong": {'seamline_jobs{state="queued"}': "4x90"},
}


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool: run `tools/need.sh promtool`")
@pytest.mark.parametrize("alert", ["", *re.findall(r"alert: (\w+)", RULES.read_text())])
def test_each_fault_fires_its_own_alert_and_no_other(alert, tmp_path):
    firing = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    check = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "90m", "exp_samples": firing}
    series = [{"series": name, "values": values} for name, values in (CALM | FAULTS[alert]).items()]
    trial = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "trial.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [trial]}))
    for words in (["check", "rules", "--lint-fatal", RULES], ["test", "rules", tmp_path / "trial.yml"]):
        assert subprocess.run(["promtool", *words]).returncode == 0


def test_a_cluster_has_every_metric_that_the_rules_name(calm):
    headers = {"Authorization": f"Bearer {(calm.folder / 'credentials/operator.token').read_text().strip()}"}
    requests = [urllib.request.Request(f"http://{address}/metrics", headers=headers) for address in calm.addresses()]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    served = "".join(direct.open(request).read().decode() for request in requests)
    assert set(re.findall(r"seamline_\w+", RULES.read_text())) <= set(re.findall(r"(?m)^seamline_\w+", served))
