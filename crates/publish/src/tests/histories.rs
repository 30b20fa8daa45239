//! Generated histories of slow, frozen and killed writers of one OUT, with a user who writes there by hand, and in a
//! store with requests that arrive again at any time.
//!
//! `SEAMLINE_HISTORIES=10000` runs so many of each kind, and `SEAMLINE_HISTORY=17` that one.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use seamline_io::OutputError;

use super::bucket::{Habits, Server};
use super::maps::{self, Calls, Medium, NAMES, Site, sidecar_of};
use super::world::{Process, World};
use crate::layout::suffixed;
use crate::log::Event;
use crate::state::Version;
use crate::storage::each;
use crate::{AUXILIARY, Claim, Draft, Kept, Standing, Terms};

/// There are few, so that two versions often have the same bytes.
pub const ANSWERS: u64 = 4;

/// What a writer has seen for itself. Times count the calls of all processes.
#[derive(Default)]
struct Testimony {
    had_read_by: u64,
    claimed_after: u64,
    has_succeeded: bool,
    was_stopped: bool,
}

pub struct History {
    pub site: Site,
    /// By the numbers of their claims.
    writers: Mutex<BTreeMap<u64, Testimony>>,
    /// A job that several nodes publish, and its answer.
    job: Mutex<Option<(Claim, u64)>>,
    /// What the user has written, and has not overwritten.
    by_hand: Mutex<Vec<String>>,
}

impl History {
    pub fn at(site: Site) -> History {
        History { site, writers: Mutex::default(), job: Mutex::default(), by_hand: Mutex::default() }
    }

    /// Notes the times of a draft that has just been claimed.
    pub fn witness(&self, draft: &Draft, had_read_by: u64, claimed_after: u64) {
        let testimony = Testimony { had_read_by, claimed_after, ..Testimony::default() };
        self.writers.lock().unwrap().insert(draft.ticket().draft.claim.number, testimony);
    }

    fn claim(&self, process: &Process) -> Result<Draft, OutputError> {
        let log = self.site.log_for(Some(process));
        let mut draft =
            Draft::new(log.reread().map_err(|why| log.failed(why))?, Terms { overwrite: true, ..Terms::default() });
        let now = process.now();
        draft.claim(draft.log.position())?;
        self.witness(&draft, now, now);
        Ok(draft)
    }

    fn testify(&self, draft: &Draft, has_succeeded: bool, was_stopped: bool) {
        let mut writers = self.writers.lock().unwrap();
        let testimony = writers.get_mut(&draft.ticket().draft.claim.number).unwrap();
        testimony.has_succeeded |= has_succeeded;
        testimony.was_stopped |= was_stopped;
    }

    fn publish(&self, draft: &Draft, answer: u64) -> Result<(), OutputError> {
        let outcome = maps::publish(draft, answer).map(drop);
        self.testify(draft, outcome.is_ok(), matches!(outcome, Err(OutputError::Overtaken { .. })));
        outcome
    }

    fn command(&self, process: &Process, answer: u64) -> Result<(), OutputError> {
        let draft = self.claim(process)?;
        self.publish(&draft, answer).inspect_err(|_| draft.abandon())
    }

    fn update(&self, process: &Process, piece: usize) -> Result<(), OutputError> {
        let draft = self.claim(process)?;
        let outcome = maps::update(&draft, piece);
        self.testify(&draft, matches!(outcome, Ok(true)), false);
        if !matches!(outcome, Ok(true)) {
            draft.abandon();
        }
        outcome.map(drop)
    }

    /// A node that publishes or cancels the job, and submits it if nobody has.
    fn node(&self, process: &Process, answer: u64, cancels: bool) -> Result<(), OutputError> {
        if self.job.lock().unwrap().is_none() {
            let claim = self.claim(process)?.ticket().clone();
            self.job.lock().unwrap().get_or_insert((claim, answer));
        }
        let (claim, answer) = self.job.lock().unwrap().clone().unwrap();
        let mut draft = Draft::new(self.site.log_for(Some(process)), Terms { overwrite: true, ..Terms::default() });
        draft.resume(claim);
        if cancels {
            let standing = draft.withdraw()?;
            self.testify(&draft, standing == Standing::Published, standing != Standing::Published);
            return Ok(());
        }
        // Another node's install may take the folder from under it, and it is then asked again.
        self.publish(&draft, answer).or_else(|_| self.publish(&draft, answer))
    }

    pub fn restore(&self, process: &Process) -> Option<()> {
        let log = self.site.log_for(Some(process)).reread().ok()?.finish_install().ok()?;
        log.restore(log.versions().ok()?.iter().find(|it| it.kept == Kept::Previous)?).ok().map(drop)
    }

    pub fn write_by_hand(&self, random: &mut Rng, may_add_a_mask: bool) {
        let Site { out, .. } = &self.site;
        let mut files = self.site.views().concat();
        if out.file_name().ends_with(".zarr") {
            files.push(out.join("notes"));
        } else {
            files.push(out.clone());
            files.extend(may_add_a_mask.then(|| suffixed(out, ".msk")));
        }
        let (file, text) = (random.choice(files).unwrap(), format!("by hand {}", random.u64(..)));
        let overwritten = self.site.read(&file);
        if self.site.write(&file, &text, random.bool()) {
            let mut by_hand = self.by_hand.lock().unwrap();
            by_hand.retain(|earlier| Some(earlier) != overwritten.as_ref());
            by_hand.push(text);
        }
    }

    /// OUT is one whole version: the last that was committed, or while that is being installed the one before.
    pub fn check_out(&self) {
        let History { site, .. } = self;
        let state = site.log().tail;
        let allowed: Vec<_> = state.current.iter().chain(&state.replaced).collect();
        // An installer takes a version for lost if the user has overwritten it before its install was recorded.
        let is_all_known = state.is_pending || allowed.iter().all(|it| it.stamps.is_some());
        assert!(is_all_known || !self.by_hand.lock().unwrap().is_empty(), "a version was lost");
        for answer in site.answers() {
            assert!(allowed.iter().any(|it| it.about == answer), "OUT shows {answer}, and the log has {state:?}");
            let sidecar = site.read(&suffixed(&site.out, AUXILIARY)).filter(|text| text != "<PAMDataset/>");
            let own = sidecar_of(answer).filter(|_| !site.out.file_name().ends_with(".zarr"));
            assert!(sidecar == own || (sidecar.is_none() && state.is_pending), "{answer} has {sidecar:?}");
        }
        let is_moving =
            state.is_pending && matches!(site.medium, Medium::Disk(_, Calls::OnlyLinks | Calls::OnlyRenames));
        assert!(!site.views().is_empty() || state.version() <= u64::from(state.is_pending) || is_moving, "OUT is gone");
    }

    /// Gives the number of commits.
    pub fn check_order(&self) -> usize {
        let (mut commits, mut lost) = (Vec::new(), Vec::new());
        let claim_of = |version: &Version| version.draft.claim.number;
        let read = self.site.log().follow(1, |record| match record.event {
            Event::Commit(_) => commits.extend(record.state.current.iter().map(claim_of)),
            Event::Install => lost.extend(record.state.current.iter().filter(|it| it.stamps.is_none()).map(claim_of)),
            _ => {}
        });
        read.unwrap();
        let writers = self.writers.lock().unwrap();
        let known: Vec<_> = commits.iter().filter_map(|claim| writers.get(claim)).collect();
        for (earlier, later) in known.iter().zip(&known[known.len().min(1)..]) {
            assert!(earlier.claimed_after < later.had_read_by, "a map was replaced by a writer that had not seen it");
        }
        for (claim, testimony) in writers.iter() {
            assert!(!testimony.has_succeeded || commits.contains(claim), "a success without a commit");
            assert!(
                !testimony.was_stopped || !commits.contains(claim) || lost.contains(claim),
                "a commit after its end"
            );
        }
        commits.len()
    }

    /// Once all is quiet a writer succeeds, nothing of the user's is lost, and nothing of the others' is left.
    pub fn check_aftermath(&self, is_untouched: bool) {
        let site = &self.site;
        for answer in ANSWERS..ANSWERS + 2 {
            let mut draft = site.claim();
            draft.terms.overwrite = !is_untouched;
            maps::publish(&draft, answer).unwrap();
            assert_eq!(site.answers(), [answer]);
        }
        let (log, all) = (site.log(), site.texts_in(&site.out.parent()));
        for text in self.by_hand.lock().unwrap().iter() {
            assert!(all.contains(text), "a file of the user's is lost");
        }
        assert_eq!(site.texts_in(&log.layout.drafts()), [""; 0], "a draft is left");
        assert_eq!(log.storage.entries(&log.layout.records()).unwrap().len() as u64, log.position().number);
        if is_untouched {
            self.check_nothing_is_left();
        }
    }

    /// No file in its folder is of a version from before the aftermath.
    pub fn check_nothing_is_left(&self) {
        let all = self.site.texts_in(&self.site.out.parent());
        let is_old = |text: &String| text.parse().is_ok_and(|answer: u64| answer < ANSWERS);
        assert!(!all.iter().any(is_old), "an old version is left: {:?}", self.site.log().versions());
    }
}

/// Gives the numbers of processes, of those that were killed, of commits, and of the user's files.
fn run(seed: u64, is_in_a_store: bool, updated: Option<&str>) -> [usize; 4] {
    let (mut random, has_updates) = (Rng::with_seed(seed), updated.is_some());
    let name = updated.unwrap_or_else(|| random.choice(NAMES).unwrap());
    let habits = Habits {
        ignores_conditions_of_puts: false,
        ignores_conditions_of_copies: random.u8(..3) == 0,
        ignores_conditions_of_deletions: is_in_a_store && random.u8(..3) == 0,
        has_random_tags: random.u8(..3) == 0,
        is_flaky: random.bool(),
        copies_by_uploads: seed.is_multiple_of(2),
    };
    let calls = random.choice([Calls::All, Calls::All, Calls::OnlyLinks, Calls::OnlyRenames]).unwrap();
    let site = if is_in_a_store {
        Site::in_store(name, Server::new(habits, random.fork()))
    } else {
        Site::on_disk(name, calls)
    };
    for _ in 0..random.u8(..3) {
        site.publish(random.u64(..ANSWERS));
    }
    if has_updates {
        site.publish(random.u64(..ANSWERS));
        (0..random.u8(1..4)).for_each(|_| assert!(maps::update(&site.claim(), random.usize(..)).unwrap()));
    }
    let history = Arc::new(History::at(site));
    // About the calls that one writer makes.
    let length = if is_in_a_store { 60 } else { 250 };
    let (has_a_user, has_late_requests) = (random.bool(), random.bool());
    let (world, watched) = (World::new(random.fork(), length / 4), history.clone());
    let interlude = move |random: &mut Rng| {
        if has_a_user && random.u32(..length / 2) == 0 {
            watched.write_by_hand(random, !habits.ignores_conditions_of_deletions);
        }
        if let (Medium::Store(server), true) = (&watched.site.medium, has_late_requests && random.u8(..10) == 0) {
            server.lock().unwrap().replay();
        }
        // Most calls on a disk only look.
        if is_in_a_store || random.u8(..4) == 0 {
            watched.check_out();
        }
    };
    world.interlude.get_or_init(|| Box::new(interlude));

    let roles: Vec<_> = (0..random.usize(2..6)).map(|_| (random.u8(..12), random.u64(..ANSWERS))).collect();
    let check = || {
        let killed = world.run(roles.len(), 2 * u64::from(length), |number, process| {
            let outcome = match roles[number] {
                (0..4 | 6 | 7, piece) if has_updates => history.update(process, piece as usize),
                (8, _) if has_updates => return history.restore(process).unwrap_or_default(),
                (0..6, answer) => history.command(process, answer),
                (role @ 6..11, answer) => history.node(process, answer, role == 10),
                _ => return history.restore(process).unwrap_or_default(),
            };
            let is_cancelled = has_a_user || roles.iter().any(|&(role, _)| role == 10);
            match outcome {
                Ok(()) | Err(OutputError::Overtaken { .. }) => {}
                Err(OutputError::Failed { cause, .. })
                    if is_cancelled && cause.kind() == std::io::ErrorKind::Interrupted => {}
                Err(error) => assert!(process.is_killed(), "a writer has failed: {error}"),
            }
        });
        history.check_out();
        let commits = history.check_order();
        history.site.remove_ownerless_copies();
        history.check_aftermath(!(has_a_user || (is_in_a_store && has_late_requests)));
        [roles.len(), killed, commits, history.by_hand.lock().unwrap().len()]
    };
    catch_unwind(AssertUnwindSafe(check)).unwrap_or_else(|_| {
        panic!("history {seed}: {name}, {calls:?}, {habits:?}, {roles:?}, user {has_a_user}, late requests {has_late_requests}")
    })
}

/// So many, unless the environment says otherwise.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let variable = |name| std::env::var(name).ok().map(|number| number.parse::<u64>().unwrap());
    variable("SEAMLINE_HISTORY").map_or(0..variable("SEAMLINE_HISTORIES").unwrap_or(count), |seed| seed..seed + 1)
}

fn run_many(count: u64, is_in_a_store: bool, updated: Option<&str>) {
    let counts = each(4, seeds(count), |&seed| Ok(run(seed, is_in_a_store, updated))).unwrap();
    let [processes, killed, commits, files] = [0, 1, 2, 3].map(|kind| counts.iter().map(|it| it[kind]).sum::<usize>());
    println!(
        "{} histories: {processes} processes, {killed} killed, {commits} commits, {files} files by hand",
        counts.len()
    );
}

#[test]
fn on_a_disk_out_is_always_a_whole_version_and_nothing_is_lost() {
    run_many(400, false, None);
}

#[test]
fn in_a_store_out_is_always_a_whole_version_and_nothing_is_lost() {
    run_many(400, true, None);
}

#[test]
fn with_shared_pieces_out_is_always_a_whole_version_and_nothing_is_lost() {
    run_many(100, false, Some("map.vrt"));
    run_many(200, true, Some("map.vrt"));
}

#[test]
fn with_updates_of_a_zarr_out_is_always_a_whole_version_and_nothing_is_lost() {
    run_many(200, true, Some("map.zarr"));
}

#[test]
fn a_late_installer_removes_its_copies_though_others_lie_beside_them() {
    for seed in [958, 8956, 11644] {
        run(seed, true, None);
    }
}
