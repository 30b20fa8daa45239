"""What nodes say while their store is away."""

import json

import rig
from bucket import error


def test_an_outage_of_the_store_is_not_blamed_on_missing_machines(bucket, up, endless):
    """Only one node runs the job, so the others make no requests of their own."""
    cluster = up(3, "--store", "s3://bucket/cluster")
    client = cluster.follow(*endless, "--patience", 1000, "--max-cores", 1)
    client.advance()

    def reasons_of(address):
        reasons = [""]

        def has_no_leader():
            reasons.append(json.loads(cluster.call(address, "GET", f"jobs/{client.id()}")[1]).get("reason") or "")
            return "no leader" in reasons[-1] and "store" in reasons[-1]

        rig.until(has_no_leader, "the node to name the store")
        return reasons

    bucket.meddle = lambda request: error(403, "AccessDenied")
    try:
        for reasons in rig.side_by_side(reasons_of, cluster.addresses()):
            assert not [reason for reason in reasons if "machines up" in reason]
    finally:
        bucket.meddle = lambda request: None
