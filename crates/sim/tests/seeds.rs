//! The promises hold for thousands of seeds, those seeds reach what they are meant to, and the checks can fail.

use std::io::{Write, stderr};
use std::sync::Arc;

use seamline_protocol::Bug;
use seamline_sim::{
    CROWDED_SEEDS, Detail, EVICTING_SEEDS, FAR_ETCD_SEEDS, FLEET_SEEDS, Fault, Hardship, LEARNING_SEEDS, MIXED_SEEDS,
    Promise, Sweep, TURNOVER_SEEDS, Tamper, VOTER_SEEDS, Violation, run,
};

const SEEDS: u64 = 2_000;

/// Beside every kind of fault, some seed must reach each of these.
const PATHS: &[&str] = &[
    "a blob is read after a disk was lost",
    "a cold start",
    "a commit is fenced off",
    "a commit succeeds unheard",
    "a connection is refused",
    "a damaged record is found",
    "a disk is damaged after the jobs have ended",
    "a disk operation fails",
    "a disk recovers",
    "a fault outlasts the storm",
    "a garbled packet is refused",
    "a job ends in the storm",
    "a job has paused for want of machines",
    "a job is archived",
    "a job is cancelled",
    "a job is queued",
    "a job is refused",
    "a job is restored from a survivor",
    "a job is rewound",
    "a job runs undisturbed in one shard",
    "a job stops on a changed input",
    "a leader steps down",
    "a node answers without etcd",
    "a node hands over and leaves",
    "a node is found to stutter",
    "a node that a recovery has missed joins",
    "a power cut tears a write",
    "a read is stale",
    "a recomputation exposes a changed input",
    "a recovery loses rounds that were shown",
    "a status tells of a recovery",
    "an etcd that has gone backwards is halted",
    "an archived job is rewound",
    "an upload vanishes, and is repeated",
    "lost records are recomputed",
    "outputs are fetched in the storm",
    "the best round is not the last",
    "the leader dies",
    "the real solver's labels are fetched",
    "the users are changed",
    "tiles are spilled",
];

#[test]
fn every_seed_keeps_every_promise_and_every_path_is_reached() {
    let sweep = Sweep::of(0..SEEDS, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");

    let faults = Fault::all().filter(|fault| !fault.is_of_a_fleet()).map(|fault| format!("fault: {fault:?}"));
    let hardships = Hardship::all().map(|hardship| format!("hardship: {hardship:?}"));
    let wanted = faults.chain(hardships).chain(PATHS.iter().map(|path| path.to_string()));
    let missed: Vec<_> = wanted.filter(|path| !sweep.reached.contains_key(path)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn in_a_crowded_cluster_every_job_gets_its_turn_and_keeps_every_promise() {
    let sweep = Sweep::of(CROWDED_SEEDS..CROWDED_SEEDS + 100, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");
    for path in ["a job is paused for one of a higher priority", "a job that waits holds back another"] {
        assert!(sweep.reached.contains_key(path), "no seed reached {path:?}");
    }
}

#[test]
fn with_workers_and_a_store_every_promise_is_kept() {
    let sweep = Sweep::of(FLEET_SEEDS..FLEET_SEEDS + 400, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");
    let faults = Fault::all().filter(|fault| fault.is_of_a_fleet()).map(|fault| format!("fault: {fault:?}"));
    let paths =
        ["a request to the store fails", "a name in the store is taken", "a damaged entry is found in the store"];
    let missed: Vec<_> = faults.chain(paths.map(String::from)).filter(|it| !sweep.reached.contains_key(it)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn shards_that_leave_memory_give_the_same_bits_and_keep_every_promise() {
    let sweep = Sweep::of(EVICTING_SEEDS..EVICTING_SEEDS + 60, 10, None);
    assert!(sweep.failures.is_empty(), "{sweep}");
    assert!(sweep.reached["an evicted shard is reloaded"] >= 10, "{sweep}");
}

#[test]
fn so_it_is_with_an_etcd_that_is_far_away() {
    let sweep = Sweep::of(FAR_ETCD_SEEDS..FAR_ETCD_SEEDS + 150, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");
    assert!(["etcd is far away", "hardship: UnequalNodes"].iter().all(|path| sweep.reached.contains_key(*path)));
}

#[test]
fn so_do_toys_with_large_sums_and_dense_states() {
    let sweep = Sweep::of(LEARNING_SEEDS..LEARNING_SEEDS + 150, 10, None);
    assert!(sweep.failures.is_empty(), "{sweep}");
}

#[test]
fn so_do_learning_marginals_and_region_graphs() {
    let sweep = Sweep::of(MIXED_SEEDS..MIXED_SEEDS + 350, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");

    let kinds = ["grid learning", "grid marginals", "graph labeling", "graph marginals", "graph learning"];
    let paths = [
        "fault: a crash when half the shards have the new weights",
        "a job is rewound",
        "a job is restored from a survivor",
        "tiles are spilled",
    ];
    let wanted =
        kinds.map(|kind| format!("the result of {kind} is fetched")).into_iter().chain(paths.map(String::from));
    let missed: Vec<_> = wanted.filter(|path| !sweep.reached.contains_key(path)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn the_clusters_own_etcd_takes_nothing_back_through_cuts_and_old_disks() {
    let sweep = Sweep::of(VOTER_SEEDS..VOTER_SEEDS + 300, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");
    for path in [
        "a host loses its disk and changes sides",
        "a voter starts on an old disk",
        "fault: a power cut in a change of membership",
        "the cluster is recovered",
    ] {
        assert!(sweep.reached.contains_key(path), "no seed reached {path:?}");
    }
}

#[test]
fn jobs_end_while_machines_keep_falling_silent_and_coming() {
    let sweep = Sweep::of(TURNOVER_SEEDS..TURNOVER_SEEDS + 300, 10, None);
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "some seeds failed: see above");
    for path in
        ["fault: a machine falls silent for good, and another comes", "fault: a node keeps restarting after the storm"]
    {
        assert!(sweep.reached.contains_key(path), "no seed reached {path:?}");
    }
}

/// Three that overflowed a disk with snapshots from beyond the frontier, one that kept part of a lost message, and
/// one that wrote a ledger's rounds for ever. In the last two a refused submission took effect later (R16), and a link's
/// queue kept the room of its largest burst (R23).
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [
        4_000_002_377,
        4_000_002_570,
        4_000_002_582,
        2_000_002_639,
        1_000_000_075,
        1_003_000_419,
        5515,
        7899,
        11_640,
        627_680,
        4_009_104_399,
        1_011_046_164,
        // A job that was submitted again after a recovery beat its earlier, longer submission (A23).
        20_270_107_205,
        20_270_107_266,
        20_270_107_504,
        // The only log that was left had a round that was never committed, and the mirror had the cancel (A52).
        20_270_105_442_287,
        // A disaster's only survivor had a flaky disk (R53).
        20_270_105_420_226,
        // A rival took a job's place during a fetch (A30), and a stopped job had been further (A31).
        20_270_215_410,
        20_270_214_093,
        // The survivors held two ends of one job.
        20_270_210_991,
        // A node that was cut off before a merge still showed the end that the merge had replaced (A50).
        20_270_619_823,
        // A node that a recovery had missed brought another end before that recovery was over (A51).
        20_270_607_460,
        // A job was archived on results that were being discarded (R52), and a flaky disk never gave a whole log (R53).
        20_270_624_594,
        20_270_625_378,
        // The copy of a log for a spare took a node beyond its --disk (A54).
        20_270_703_219,
        // A read that had hung brought back entries whose sync had failed (R55).
        20_270_816_505,
        // A second submission in a node's log of etcd replaced the cancelled one in its mirror (A55).
        20_270_856_128,
        // Two disks that had been dead replaced their sound copies of an upload at the same moment (X720).
        32_900_000_390,
    ] {
        run(seed, Detail::Silent, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// R29, R37, and two for each check that was unfair: of inputs that are removed, and of uploads on a scrapped host.
#[test]
fn seeds_that_once_found_a_wrong_check_or_a_node_that_never_left_pass() {
    for seed in [
        7_310_000_077,
        20_270_105_146,
        20_270_105_424,
        20_270_112_239,
        20_270_107_063,
        20_270_116_204,
        510_001_259,
        16_510_001_949,
        // No disk had a log of etcd left, and yet etcd was expected back.
        256_200_000_269,
    ] {
        run(seed, Detail::Silent, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// H96. One process gets some of its logs back after they were marked as lost, and before their runners start.
#[test]
fn one_process_gives_its_results_once_its_disk_and_its_input_are_back() {
    run(940_950_793, Detail::Silent, None).unwrap_or_else(|violation| panic!("{violation}"));
}

/// R64. One process starts again on a dead disk.
#[test]
fn one_process_that_cannot_list_its_disk_says_so() {
    run(7_362_001_497, Detail::Silent, None).unwrap_or_else(|violation| panic!("{violation}"));
}

/// R30. A large message is crawling over a long link when its job is forgotten.
#[test]
fn no_link_keeps_a_message_of_a_forgotten_job() {
    for seed in [7_320_000_491, 7_320_001_212] {
        run(seed, Detail::Silent, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_seed_takes_the_same_course_each_time() {
    for seed in 0..20 {
        assert_eq!(run(seed, Detail::Silent, None), run(seed, Detail::Silent, None), "seed {seed}");
    }
}

fn is_caught(bug: Bug, promise: Promise, first: u64) {
    tampering_is_caught(Tamper::WithNodes(Arc::new(move |node| node.plant(bug))), promise, first);
}

/// Every search tries these first. Each has caught a bug that only one seed in thousands catches.
const RARE_CATCHES: &[u64] = &[212, 310, 631, 971, 2_728, 7_295, 7_832, 8_284, 12_122, 16_014, 8_000_000_416];

/// Some seed after the `first` that passes without the bug must break this promise with it.
fn tampering_is_caught(tamper: Tamper, promise: Promise, first: u64) {
    let convicts = |(&seed, violation): (&u64, &Violation)| {
        violation.promise == promise && run(seed, Detail::Silent, None).is_ok()
    };
    let seeds = first..first + 20 * SEEDS;
    let likely = RARE_CATCHES.iter().filter(|seed| seeds.contains(seed)).map(|&seed| seed..seed + 1);
    let caught = likely.chain(seeds.clone().step_by(100).map(|first| first..first + 100)).any(|batch| {
        let is_far = batch.end - batch.start > 1 && batch.start >= first + 200;
        let sweep = Sweep::of(batch, usize::MAX, Some(tamper.clone()));
        let Some((seed, violation)) = sweep.failures.iter().find(|&failure| convicts(failure)) else { return false };
        println!("the bug is caught by seed {seed}: {violation}");
        if is_far {
            // Unlike `eprintln!`, this is shown though the test passes.
            _ = writeln!(stderr(), "note: a search was long; add {seed} to RARE_CATCHES in {}", file!());
        }
        true
    });
    assert!(caught, "the bug went unnoticed");
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    is_caught(Bug::AcknowledgeBeforeSync, Promise::Durability, 0);
}

#[test]
fn reporting_before_the_commit_is_caught() {
    is_caught(Bug::ReportBeforeCommit, Promise::Durability, 0);
}

#[test]
fn counting_a_wiped_replica_is_caught() {
    is_caught(Bug::CountWipedReplica, Promise::Durability, 0);
}

#[test]
fn using_a_stale_multiplier_is_caught() {
    is_caught(Bug::StaleMultiplier, Promise::SameBits, 0);
}

#[test]
fn founding_an_empty_etcd_is_caught() {
    is_caught(Bug::FoundAnEmptyEtcd, Promise::Durability, 0);
}

#[test]
fn trusting_an_etcd_that_has_gone_backwards_is_caught() {
    is_caught(Bug::TrustAnOldEtcd, Promise::Durability, 0);
}

/// Only one seed in several thousand catches this, so the search begins near one that has.
#[test]
fn taking_over_by_a_stale_read_is_caught() {
    is_caught(Bug::TrustAStaleRead, Promise::Durability, 7_600);
}

#[test]
fn recovering_without_all_survivors_is_caught() {
    is_caught(Bug::RecoverWithoutWaiting, Promise::Durability, 0);
}

/// R1.
#[test]
fn deleting_files_that_cannot_be_read_is_caught() {
    is_caught(Bug::DeleteUnreadableFiles, Promise::Durability, 0);
}

/// R2.
#[test]
fn counting_a_dead_disk_is_caught() {
    is_caught(Bug::CountSickReplica, Promise::Repair, 0);
}

/// R14.
#[test]
fn going_on_without_the_states_of_tiles_is_caught() {
    is_caught(Bug::RestoreWithoutStates, Promise::SameBits, 0);
}

/// R8.
#[test]
fn confirming_an_upload_without_reading_it_is_caught() {
    is_caught(Bug::ConfirmUnreadBlob, Promise::Durability, 0);
}

#[test]
fn restarting_a_voter_without_the_cold_start_rule_is_caught() {
    tampering_is_caught(Tamper::SkipTheColdStart, Promise::Durability, VOTER_SEEDS);
}

/// R44.
#[test]
fn a_node_frees_its_memory_after_lossy_links() {
    for seed in [20270434539, 20270428873] {
        run(seed, Detail::Silent, None).unwrap();
    }
}

#[test]
fn an_earlier_round_can_be_fetched_after_the_store_has_lost_an_object() {
    run(32_420_023_257, Detail::Silent, None).unwrap_or_else(|violation| panic!("{violation}"));
}
