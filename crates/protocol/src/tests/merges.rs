//! Every pair and triple of states in which the sides of a recovery can have one job.

use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Decision, InputError, Round};
use serde::Deserialize;

use super::sampler::Sampler;
use crate::api::{Config, JobId, JobState, Member, Mode, Profile, Publication, Submission};
use crate::codec::tagged::encode;
use crate::job::entry::{Entry, Head, Kind, Mark};
use crate::job::ledger::{Delta, Header, Ledger, SavedRound, Version, assemble, resolve, submission_nonce};
use crate::job::plan::Plan;
use crate::job::view::{Change, Slot, Standing};
use crate::log::replica::Replica;
use crate::runtime::context::Context;
use crate::runtime::mirror::Mirror;
use crate::runtime::storage::Storage;
use crate::runtime::world::World;
use crate::{DiskReply, Input, Node, Output};

/// The round with which the job is done.
const LAST: Round = 5;

fn ledger(nonce: u32, spec: &'static str, rounds: Round) -> Ledger {
    let mut sampler = Sampler::new();
    let submission = Submission { spec: spec.into(), ..Submission::deserialize(&mut sampler).unwrap() };
    let header = Header::new(submission, Plan::deserialize(&mut sampler).unwrap(), Duration::ZERO);
    let saved = |round: Round| {
        let decision = Decision {
            controller_state: Default::default(),
            directive: Default::default(),
            report: Some(round.to_string()),
            best_round: round,
            ending: (round == LAST).then(|| "done".into()),
        };
        Arc::new(SavedRound { decision, digest: round.into(), elapsed: Duration::ZERO, wire_bytes: 0 })
    };
    Ledger { header: Some(Arc::new(header)), rounds: (0..rounds).map(saved).collect(), ..Ledger::new(JobId(1), nonce) }
}

fn config() -> Config {
    let (name, machine, address, engine) = Default::default();
    let profile = Profile { name, machine, address, engine, threads: 1, memory: 1 << 30, disk: 1 << 30 };
    Config::new(profile, Mode::Cluster { replicas: 3 }, 1)
}

fn states() -> Vec<Ledger> {
    let changes: [fn(&mut Ledger); 5] = [
        |_| {},
        Ledger::cancel,
        |it| it.fate.failure = Some(InputError::Changed("its input".into())),
        |it| it.fate.publication = Publication::Published("its map".into()),
        Ledger::forget,
    ];
    let mut states = Vec::new();
    for rounds in [0, 2, 4, LAST + 1] {
        for change in changes {
            let mut state = ledger(1, "one", rounds);
            change(&mut state);
            states.push(state.clone());
            if state.has_ended() && !state.fate.forgotten {
                state.archive();
                states.push(state);
            }
        }
    }
    states
}

/// Takes one part at a time, as if each filled a message, and is never shorter for that. Also gives what a mirror writes.
fn merge(left: &Ledger, right: &Ledger) -> (Ledger, Vec<Delta>) {
    let mut merged = left.clone();
    let mut deltas = Vec::new();
    while right.version().adds_to(&merged.version()) {
        let mut delta = right.since(&merged.version());
        delta.truncate(1);
        merged.apply(&delta);
        assert!(merged.version().covers(&left.version()) && deltas.len() < 20, "{left:?} takes {right:?}");
        deltas.push(merged.since(&Version::default()));
    }
    (merged, deltas)
}

fn state(ledger: &Ledger) -> Option<JobState> {
    ledger.status(&ledger.version(), JobState::Running, 0.0).map(|status| status.state)
}

/// A22.
#[test]
fn a_merge_takes_back_no_round_and_no_end_in_any_order() {
    let states = states();
    for (left, right) in states.iter().flat_map(|left| states.iter().map(move |right| (left, right))) {
        let (merged, deltas) = merge(left, right);
        assert_eq!(merged.version(), merge(right, left).0.version());
        assert!(merged.version().covers(&right.version()) && merged.has_ended() >= right.has_ended());
        if !merged.fate.forgotten {
            assert_eq!(merged.len(), left.len().max(right.len()));
            assert!(merged.is_archived() || merged.rounds.len() == merged.len() as usize);
            assert_eq!(merged.last_round().map(|last| last.digest + 1).unwrap_or(0), u64::from(merged.len()));
            assert_eq!(matches!(state(&merged), Some(JobState::Done(_))), merged.len() > LAST);
        }
        // A disk may keep every part that it was ever given, and is read in the order of their names.
        let mut all = left.since(&Version::default());
        all.parts.extend(deltas.into_iter().flat_map(|delta| delta.parts));
        all.parts.sort_by_key(|part| part.name());
        assert_eq!(assemble([all])[0].version(), merged.version());
        for third in &states {
            assert_eq!(merge(&merged, third).0.version(), merge(left, &merge(right, third).0).0.version());
        }
    }
}

/// A42. Between the pieces it is cancelled and too short as well, but it never had results of those rounds.
#[test]
fn a_ledger_that_takes_a_longer_one_in_pieces_needs_only_one_spare() {
    let [short, long] = [2, LAST].map(|rounds| {
        let mut stopped = ledger(1, "one", rounds);
        stopped.cancel();
        stopped.note_final_rounds();
        stopped
    });
    let spare = |it: &Ledger| it.version().spare_beside(it.job, &long.version());
    assert_eq!(spare(&short), Some(short.spare().unwrap().job));
    let (merged, pieces) = merge(&short, &long);
    assert!(pieces.len() > 2 && !merged.lacks_final_rounds());
    for piece in pieces {
        assert_eq!(spare(&assemble([piece])[0]), None);
    }
}

/// A59. A replica has the two rounds at which its side had stopped a job. The other side has folded its four.
#[test]
fn no_folded_log_takes_the_place_of_one_that_a_spare_may_need() {
    let (mut short, mut long) = (ledger(1, "one", 2), ledger(1, "one", 4));
    short.cancel();
    long.cancel();
    let (run, spare) = (long.run(), short.spare().unwrap());
    let entry = |kind, since, round| Entry::new(Head { since, round, kind, parent: 0, mark: Mark::default() }, &());
    for (has_heard, has_spare, may_take) in [(true, true, false), (false, false, false), (true, false, true)] {
        let (mut cx, mut storage, mut replica) = (Context::new(config()), Storage::default(), Replica::default());
        let mut world = World { me: Some(0), ..World::default() };
        let standing = Standing { run, frontier: 4, ..Standing::deserialize(&mut Sampler::new()).unwrap() };
        let slot = Slot { replicas: vec![0], ..Slot::default() };
        let member = Member::deserialize(&mut Sampler::new()).unwrap();
        world.view.apply(&Change::Member(0, member));
        world.view.apply(&Change::Standing(standing));
        world.view.apply(&Change::Slots { job: run.job, first: 0, count: 1, slot });
        for round in 0..2 {
            replica.durable(&cx, &world, &mut storage, run.shard(0), entry(Kind::Plain, round, round).bytes);
        }
        replica.note_news(&cx, 1, has_heard);
        for ledger in [&long].into_iter().chain(has_spare.then_some(&spare)) {
            world.mirror.merge(&mut storage, ledger);
            replica.reconcile(&mut cx, &world, &mut storage, ledger.job);
        }
        let folded = vec![entry(Kind::Base, 0, 3)];
        assert_eq!(replica.take(&cx, &world, &mut storage, &"other".into(), run.shard(0), folded), may_take);
    }
}

#[test]
fn the_results_of_the_longer_side_count_though_the_shorter_was_rewound() {
    let (mut short, mut long) = (ledger(1, "one", 2), ledger(1, "one", LAST + 1));
    (short.fate.rewinds, short.fate.caught_up, short.fate.cancelled) = (1, 1, true);
    short.archive();
    long.archive();
    for (merged, _) in [merge(&short, &long), merge(&long, &short)] {
        assert_eq!(merged.run_with_results(), long.run_with_results());
        assert!(!merged.has_replaced(long.run_with_results()));
    }
}

/// Seed 8009154787: an old disk brought back a submission that a recovery had lost, in place of its successor.
#[test]
fn a_submission_from_after_a_recovery_keeps_its_key_unless_the_lost_one_is_the_same_and_further() {
    let later = ledger(submission_nonce(2, 0), "one", 2).version();
    let lost = |spec, rounds| ledger(submission_nonce(1, u64::MAX), spec, rounds).version();
    for loser in [lost("another", 4), lost("one", 1), lost("one", 2)] {
        assert!(later.adds_to(&loser) && !loser.adds_to(&later));
    }
    assert!(lost("one", 4).adds_to(&later) && !later.adds_to(&lost("one", 4)));
}

/// A37. Etcd's leader logged a submission and died. The others then confirmed another job under that key.
#[test]
fn a_submission_that_only_a_log_has_takes_no_confirmed_job_out_of_the_mirror() {
    let mut node = Node::new(config());
    let Some(Output::Disk(listing, _)) = node.poll() else { panic!("a node begins with its disk") };
    node.handle(Duration::ZERO, Input::Disk(listing, Ok(DiskReply::Files(Vec::new()))));
    while node.poll().is_some() {}
    let mut confirmed = ledger(1, "confirmed", LAST + 1);
    confirmed.archive();
    for logged in [confirmed, ledger(2, "never committed", 0)] {
        let values = vec![("state/job".into(), encode(&logged.since(&Version::default())))];
        node.handle(Duration::ZERO, Input::Salvaged { values, cluster: None, is_outdated: false });
    }
    assert!(node.confirmed().iter().any(|job| job.saved_round == LAST));
}

/// K35. The leader takes a mark for the word that this very submission was forgotten, and then drops it for good.
#[test]
fn no_mirror_makes_a_mark_for_the_rival_of_a_forgotten_job() {
    let (mut mark, rival) = (ledger(1, "one", 2), ledger(2, "another", LAST + 1));
    mark.forget();
    let page = Ledger::page_of([&mark]);
    for order in [[&page, &rival], [&rival, &page], [&mark, &rival], [&rival, &mark]] {
        let (mut mirror, mut storage) = (Mirror::default(), Storage::default());
        for ledger in order {
            mirror.apply(&mut storage, &ledger.since(&Version::default()));
        }
        assert_eq!(mirror.version(mark.job), mark.version());
    }
}

/// K36. A leader that steps down adds to its own mirror only what has no rival there.
#[test]
fn a_page_is_known_to_hold_the_mark_of_a_rival() {
    let (mut mirror, mut storage) = (Mirror::default(), Storage::default());
    mirror.merge(&mut storage, &ledger(2, "another", LAST + 1));
    for (mut mark, is_rival) in [(ledger(1, "one", 2), true), (ledger(2, "another", 2), false)] {
        mark.forget();
        assert_eq!(mirror.has_rival_of(&mark), is_rival);
        assert_eq!(mirror.has_rival_of(&Ledger::page_of([&mark])), is_rival);
    }
}

/// A38. A long ledger reaches a node in pieces, and the clients of the rival that it replaces are waiting for news.
#[test]
fn no_piece_of_a_ledger_is_shown_under_an_id_that_two_jobs_have_had() {
    let (mut winner, mut copy) = (ledger(2, "one", LAST + 1), ledger(1, "another", 2));
    winner.fate.contested = true;
    for _header_and_rounds in 0..LAST + 2 {
        let mut piece = winner.since(&copy.version());
        piece.truncate(1);
        copy.apply(&piece);
        assert!(resolve(copy.job, Some(&copy), [&copy].into_iter()).is_err());
    }
    assert_eq!(copy.version(), winner.version());
}

/// R60. The segment that returns has the header too, but not the rounds with which the job was displaced.
#[test]
fn a_displaced_job_gets_the_rounds_beyond_a_hole() {
    let (mut mirror, mut storage) = (Mirror::default(), Storage::default());
    let (winner, whole) = (ledger(2, "one", 2), ledger(1, "another", 3));
    let displaced = ledger(1, "another", 2).displaced().unwrap();
    mirror.merge(&mut storage, &winner);
    mirror.merge(&mut storage, &displaced);
    let parts = whole.since(&Version::default()).parts;
    for header_or_round_2 in [&parts[0], &parts[3]] {
        mirror.found(whole.job, whole.nonce, &encode(header_or_round_2));
    }
    assert_eq!(mirror.assemble(&mut storage), [displaced.job]);
    assert_eq!(mirror.version(displaced.job).rounds, 3);
}

/// R60. It is the winner's segment that returns, before any leader has had the loser.
#[test]
fn a_rival_that_returns_from_the_disk_displaces_the_job_in_the_mirror() {
    let (mut mirror, mut storage) = (Mirror::default(), Storage::default());
    let (winner, loser) = (ledger(2, "one", 2), ledger(1, "another", 3));
    mirror.merge(&mut storage, &loser);
    for part in winner.since(&Version::default()).parts {
        mirror.found(winner.job, winner.nonce, &encode(&part));
    }
    mirror.assemble(&mut storage);
    assert_eq!(mirror.version(winner.job), winner.version());
    assert_eq!(mirror.version(loser.displaced().unwrap().job).rounds, 3);
}
