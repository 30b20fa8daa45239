//! What the design promises of waiting, in simulated time, which no busy machine can disturb.

use seamline_protocol::{JobState, Refusal, Reply};
use seamline_sim::timing::{Links, Trial};

/// Sixty rounds of half a second on sixteen machines.
const SHORT_ROUNDS: Trial = Trial {
    nodes: 16,
    threads: 1,
    side: 3_584,
    rounds: Some(60),
    tile_micros: 40_000,
    window: None,
    learning: None,
    weather: false,
    coast: false,
    watershed: false,
    links: Links::BOUNDLESS,
    core: None,
    store: false,
    lost_workers: 0,
    uneven: false,
    hard: false,
    straggler: false,
    starved_leader: false,
    freezes: false,
    stutter: None,
    of_leader: false,
    refusals: false,
    kills: 0,
    massacre: 0,
    crowding: 1,
    dead_links: 0,
    users: 0,
    users_side: 512,
    vanishing: false,
    seed: 0,
    story: false,
};

/// The main job's rounds and its share of tiles for a machine, on the same sixteen.
const LONG_ROUND: Trial = Trial { side: 40_000, rounds: None, ..SHORT_ROUNDS };

fn seconds(trial: Trial) -> f64 {
    trial.run().unwrap_or_else(|violation| panic!("{violation}")).time as f64 / 1e6
}

#[test]
fn the_main_job_is_admitted_on_24_machines_and_refused_on_20() {
    let answer = |nodes| Trial { nodes, side: 200_000, ..LONG_ROUND }.submit().expect("nodes keep their contract");
    let (enough, too_few) = (answer(24), answer(20));
    assert!(matches!(&enough, Reply::Status(status) if status.state == JobState::Running), "{enough:?}");
    assert!(
        matches!(&too_few, Reply::Refused(Refusal::TooLarge(reason)) if reason.is_of(seamline_protocol::Resource::Disk)),
        "{too_few:?}"
    );
}

#[test]
fn freezes_vanish_in_the_window_and_not_behind_a_barrier() {
    let calm = seconds(SHORT_ROUNDS);
    let frozen = seconds(Trial { freezes: true, ..SHORT_ROUNDS });
    let barrier = seconds(Trial { freezes: true, window: Some(1), ..SHORT_ROUNDS });
    assert!(frozen <= 1.25 * calm && frozen < barrier, "{calm} s calm, {frozen} s frozen, {barrier} s with a barrier");
}

#[test]
fn a_machine_ten_times_slower_holds_nobody_up() {
    for trial in [SHORT_ROUNDS, LONG_ROUND] {
        let (even, slowed) = (seconds(trial.clone()), seconds(Trial { straggler: true, ..trial }));
        assert!(slowed <= 1.25 * even, "{even} s became {slowed} s");
    }
}

#[test]
fn nor_does_a_leader_that_has_no_time_to_compute() {
    for trial in [SHORT_ROUNDS, LONG_ROUND] {
        let (even, starved) = (seconds(trial.clone()), seconds(Trial { starved_leader: true, ..trial }));
        assert!(starved <= 1.25 * even, "{even} s became {starved} s");
    }
}

#[test]
fn nor_does_a_worker_or_a_leader_that_stutters() {
    let eight = Trial { nodes: 8, side: 4_096, tile_micros: 2_000, rounds: Some(450), ..SHORT_ROUNDS };
    let seven = seconds(eight.clone()) * 8.0 / 7.0;
    for cycle in [100, 500, 2_500] {
        for of_leader in [false, true] {
            let slowed = seconds(Trial { stutter: Some(cycle), of_leader, ..eight.clone() });
            assert!(slowed <= 1.25 * seven, "{seven} s became {slowed} s in cycles of {cycle} ms, leader: {of_leader}");
        }
    }
}

#[test]
fn a_crash_that_refuses_connections_stalls_a_job_for_under_two_seconds() {
    let quick = Trial { tile_micros: 4_000, rounds: Some(200), refusals: true, ..SHORT_ROUNDS };
    for massacre in [1, 2] {
        let timing = Trial { massacre, ..quick.clone() }.run().unwrap_or_else(|violation| panic!("{violation}"));
        assert!(timing.silence <= 2_000_000, "{timing}");
    }
}

#[test]
fn kills_and_freezes_cost_little() {
    let calm = seconds(Trial { uneven: true, ..LONG_ROUND });
    let rough = seconds(Trial { uneven: true, freezes: true, kills: 2, ..LONG_ROUND });
    assert!(rough <= 1.3 * calm, "{calm} s became {rough} s");
}

/// H32. Machines die one after another in a long round, and some come back with nothing to do.
#[test]
fn no_job_waits_for_one_node_to_replay_all_of_a_dead_ones_shards() {
    let survey =
        Trial { side: 7_000, tile_micros: 4_000_000, rounds: Some(3), weather: true, coast: true, ..SHORT_ROUNDS };
    for seed in [1, 2] {
        let trial = Trial { kills: 3, refusals: true, seed, ..survey.clone() };
        let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
        assert!(timing.silence <= 24_000_000, "{timing}");
    }
}

#[test]
fn a_job_goes_on_over_links_that_stay_dead() {
    let calm = seconds(SHORT_ROUNDS);
    for dead_links in [10, 100] {
        let cut = seconds(Trial { dead_links, ..SHORT_ROUNDS });
        assert!(cut <= calm + 30.0, "{calm} s became {cut} s with {dead_links}% of the links dead");
    }
}

/// A packet costs the leader so much that heartbeats alone take all its time, as among 1,000 nodes on one busy host.
#[test]
fn an_overloaded_leader_buries_only_the_dead_and_stays_in_office() {
    let crowd = Trial { nodes: 64, side: 6_000, tile_micros: 4_000_000, massacre: 3, crowding: 160, ..LONG_ROUND };
    let timing = crowd.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.burials <= 3 && timing.reached.is_empty(), "{timing}");
}

#[test]
fn voids_a_bay_and_a_slow_store_leave_few_cores_idle() {
    let trial = Trial { watershed: true, side: 32_768, tile_micros: 200_000, ..LONG_ROUND };
    let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.time <= timing.ideal * 5 / 4 && timing.work_percent <= 102, "{timing}");
    assert!(timing.reads_percent <= Some(170), "{timing}");
}

#[test]
fn few_of_the_tiles_that_machines_of_uneven_speed_expect_are_passed_by_others() {
    let fleet = Trial { nodes: 8, threads: 8, uneven: true, core: Some(3), store: true, ..LONG_ROUND };
    let trial = Trial { watershed: true, side: 49_152, tile_micros: 200_000, ..fleet };
    let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.passed_tiles <= 600, "{timing}");
}

#[test]
fn small_jobs_end_within_three_seconds_while_workers_vanish_and_the_leader_dies() {
    let fleet = Trial { side: 20_000, tile_micros: 80_000, core: Some(3), store: true, ..LONG_ROUND };
    let trial = Trial { users: 30, vanishing: true, lost_workers: 4, kills: 1, refusals: true, ..fleet };
    let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.small_jobs.len() > 50 && timing.small_jobs.last() <= Some(&3_000_000), "{timing}");
}

#[test]
fn brief_jobs_get_their_turns_while_a_long_one_lends_its_dear_tiles() {
    let watershed = Trial { watershed: true, side: 12_288, tile_micros: 600_000, uneven: true, seed: 2, ..LONG_ROUND };
    let trial = Trial { nodes: 8, core: Some(3), store: true, users: 2, users_side: 2048, ..watershed };
    let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.small_jobs.len() > 15 && timing.small_jobs.last() <= Some(&8_000_000), "{timing}");
}

#[test]
fn vanishing_workers_a_third_lost_at_once_and_a_dead_leader_cost_a_fleet_little() {
    let watershed = Trial { watershed: true, side: 90_112, tile_micros: 60_000, ..LONG_ROUND };
    let fleet = Trial { nodes: 27, core: Some(3), store: true, ..watershed };
    let (calm, rough) =
        (seconds(fleet.clone()), seconds(Trial { vanishing: true, lost_workers: 8, kills: 1, ..fleet }));
    assert!(rough <= 1.3 * calm, "{calm} s became {rough} s");
}

/// The job has 2.3 gigapixels with data, and a write costs as much as a second of a core.
#[test]
fn a_long_job_makes_few_writes_to_its_store() {
    let watershed = Trial { watershed: true, side: 65_536, tile_micros: 60_000, ..LONG_ROUND };
    let trial = Trial { nodes: 4, threads: 8, core: Some(3), store: true, ..watershed };
    let timing = trial.run().unwrap_or_else(|violation| panic!("{violation}"));
    assert!(timing.store_requests.1 <= 300, "{timing}");
}

/// FL8 and SM3. One machine has a fortieth of the usual link, and another gets an answer that takes twenty minutes.
#[test]
fn neither_a_thin_link_nor_a_stuck_thread_holds_up_a_fleet() {
    let small = Trial { nodes: 8, ..Trial::drawn(0) };
    for (threads, side, thin_links, trickles) in [(1, 24_576, 1, 0), (1, 24_576, 0, 1), (4, 49_152, 1, 1)] {
        let links = Links { links: true, thin_links, trickles, ..Links::BOUNDLESS };
        Trial { threads, side, links, ..small.clone() }
            .check_balance()
            .unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
fn drawn_fleets_stay_in_balance() {
    // Between them they have every kind of trouble.
    for seed in [0, 7] {
        Trial::drawn(seed).check_balance().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

// known_bug("SM6")
#[test]
#[should_panic(expected = "too much was read twice")]
fn a_fleet_fetches_little_in_vain_after_an_early_outage() {
    Trial::drawn(8).check_balance().unwrap_or_else(|violation| panic!("{violation}"));
}
