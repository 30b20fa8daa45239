"""Machines fall silent, as rented ones do when they are taken back, and others keep coming. No operator helps."""

import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

import jobs
import rig


def test_a_silent_voter_is_removed_after_about_three_seconds(up):
    cluster, waits = up(8), []
    keeper, *victims = cluster.voters()[:4]
    cluster.let_lead_etcd(keeper)
    for victim in victims:
        removal = f"remove the member on {victim}"
        removed, promoted = cluster.count_in_logs(removal), cluster.count_in_logs("promote the learner")
        cluster.freeze(victim)
        rig.until(lambda removal=removal, removed=removed: cluster.count_in_logs(removal) > removed, "its removal")
        waits.append(time.time() - cluster.last_fault)
        rig.until(lambda promoted=promoted: cluster.count_in_logs("promote the learner") > promoted, "its successor")
    assert 2.5 < sorted(waits)[1] < 5, waits


def test_a_cluster_outlasts_a_voter_falling_silent_every_five_seconds(up, long_work):
    cluster = up(10)
    identities, victims = cluster.identities(), cluster.voters()
    random.shuffle(victims)
    client = cluster.follow(*long_work.arguments, "--rounds-ahead", 2)
    client.advance(2)
    for victim in victims:
        cluster.freeze(victim)
        time.sleep(5)
    assert client.job().answer == long_work.expected.answer
    assert cluster.follow("mosaic:64x64,seed=1").job().answer == jobs.label("mosaic:64x64,seed=1").answer
    assert cluster.identities() == identities


def test_a_lost_result_is_made_again_while_a_node_keeps_restarting(up):
    cluster, model = up(8, "--replicas", 1), ("mosaic:1024x1024,seed=1", "--tile", 64)
    client = cluster.follow(*model, "--shards", 64)
    labels = client.job().labels
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    victims = sorted(set(cluster.workers()) - set(cluster.voters()))
    cluster.kill(*victims)
    cluster.wipe(*victims)
    cluster.start(*victims)
    with ThreadPoolExecutor() as pool:
        fetched = pool.submit(cluster.fetch, client.id())
        while not wait([fetched], timeout=3).done:
            cluster.kill(victims[0])
            cluster.start(victims[0])
    assert (fetched.result() == labels).all() and cluster.count_in_logs("rewinding")
