//! Several outputs that are published by one commit: generated histories of their writers, and some staged cases.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use seamline_io::OutputError;

use super::bucket::{Habits, Server};
use super::histories::{ANSWERS, History, seeds};
use super::maps::{self, Calls, Medium, NAMES, Site};
use super::versions::sites;
use super::world::{Process, World};
use crate::log::Event;
use crate::storage::each;
use crate::{Claim, Contents, Draft, Group, Kept, Rights, Standing, Terms, Writer};

const OUTPUTS: usize = 4;

/// A command's or a job's claims, each with the number of its output. The map comes first.
type Run = Vec<(usize, Claim)>;

/// Some outputs in one folder.
struct Folder {
    outputs: Vec<History>,
    /// Those of every run.
    terms: Terms,
    runs: Mutex<Vec<Run>>,
    /// A job that several nodes publish, and its answer.
    job: Mutex<Option<(Run, u64)>>,
    /// The runs that were told that they had been overtaken or cancelled.
    stopped: Mutex<Vec<Run>>,
}

/// Writes the parts of all outputs, and commits them.
fn publish(drafts: &[Draft], answer: u64) -> Result<(), OutputError> {
    let written = drafts.iter().map(|draft| maps::write_if_open(draft, answer));
    let (drafts, contents): (Vec<_>, Vec<_>) = written.collect::<Result<_, _>>()?;
    Group::new(drafts).commit(&Vec::from_iter(&contents), &|_, _| Ok(())).map(drop)
}

impl Folder {
    fn claim(&self, process: &Process, outputs: &[usize]) -> Result<Run, OutputError> {
        let (mut drafts, mut times) = (Vec::new(), Vec::new());
        for &output in outputs {
            let log = self.outputs[output].site.log_for(Some(process));
            drafts.push(Draft::new(log.reread().map_err(|why| log.failed(why))?, self.terms.clone()));
            times.push(process.now());
        }
        let (now, seen) = (process.now(), Vec::from_iter(drafts.iter().map(|draft| draft.log.position())));
        Group::claim(seen.into_iter().zip(&mut drafts))?;
        for ((&output, draft), had_read_by) in outputs.iter().zip(&drafts).zip(times) {
            self.outputs[output].witness(draft, had_read_by, now);
        }
        let run = Run::from_iter(outputs.iter().copied().zip(drafts.iter().map(|draft| draft.ticket().clone())));
        self.runs.lock().unwrap().push(run.clone());
        Ok(run)
    }

    fn drafts(&self, run: &[(usize, Claim)], process: Option<&Process>) -> Vec<Draft> {
        let resume = |(output, claim): &(usize, Claim)| {
            let mut draft = Draft::new(self.outputs[*output].site.log_for(process), self.terms.clone());
            draft.resume(claim.clone());
            draft
        };
        run.iter().map(resume).collect()
    }

    fn standings(&self, run: &[(usize, Claim)]) -> Vec<Standing> {
        self.drafts(run, None).iter().map(|draft| draft.standing().unwrap()).collect()
    }

    fn has_succeeded(&self, run: &Run) {
        let standings = self.standings(run);
        assert!(standings.iter().all(|standing| *standing == Standing::Published), "a success with {standings:?}");
    }

    fn command(&self, process: &Process, outputs: &[usize], answer: u64) -> Result<(), OutputError> {
        let run = self.claim(process, outputs)?;
        let drafts = self.drafts(&run, Some(process));
        let outcome = publish(&drafts, answer);
        match outcome {
            Ok(()) => self.has_succeeded(&run),
            Err(OutputError::Overtaken { .. }) => self.stopped.lock().unwrap().push(run),
            Err(_) => {}
        }
        outcome.inspect_err(|_| Group::new(drafts).abandon())
    }

    /// A node that publishes or cancels the job, and submits it if nobody has.
    fn node(&self, process: &Process, outputs: &[usize], answer: u64, cancels: bool) -> Result<(), OutputError> {
        if self.job.lock().unwrap().is_none() {
            let run = self.claim(process, outputs)?;
            self.job.lock().unwrap().get_or_insert((run, answer));
        }
        let (run, answer) = self.job.lock().unwrap().clone().unwrap();
        let drafts = self.drafts(&run, Some(process));
        let group = Group::new(drafts.clone());
        if cancels {
            if group.withdraw()? == Standing::Published {
                self.has_succeeded(&run);
            } else if self.standings(&run)[0] != Standing::Published {
                self.stopped.lock().unwrap().push(run);
            }
            return Ok(());
        }
        // Another node's install may take the folder from under it, and it is then asked again.
        let attempt = || if group.finish()? { Ok(()) } else { publish(&drafts, answer) };
        attempt().or_else(|_| attempt()).map(|()| self.has_succeeded(&run))
    }

    /// No companion is committed before its map. Unless it `may_be_late`, none is still due once its map is in place.
    fn check_order_of_outputs(&self, may_be_late: bool) {
        let states = Vec::from_iter(self.outputs.iter().map(|output| output.site.log().tail));
        let is_current = |(output, claim): &(usize, Claim)| {
            states[*output].current.as_ref().is_some_and(|version| version.draft == claim.draft)
        };
        for run in self.runs.lock().unwrap().iter().filter(|run| run.len() > 1) {
            assert!(!run[1..].iter().any(is_current) || self.is_committed(&run[0]), "a companion has no map");
            if is_current(&run[0]) && !states[run[0].0].is_pending && !may_be_late {
                let standings = self.standings(&run[1..]);
                let has_ended = |standing: &Standing| matches!(standing, Standing::Published | Standing::Overtaken(_));
                assert!(standings.iter().all(has_ended), "a map is in place before {standings:?}");
            }
        }
    }

    fn is_committed(&self, (output, claim): &(usize, Claim)) -> bool {
        let mut is_found = false;
        let read = self.outputs[*output].site.log_for(None).follow(claim.draft.claim.number, |record| {
            let draft = record.state.current.as_ref().map(|version| version.draft);
            is_found |= matches!(record.event, Event::Commit(_)) && draft == Some(claim.draft);
        });
        read.map(|_| is_found).unwrap()
    }
}

/// Gives the numbers of processes, of those that were killed, of commits, and of runs whose companions somebody else has finished.
fn run(seed: u64, is_in_a_store: bool) -> [usize; 4] {
    let mut random = Rng::with_seed(seed);
    let habits = Habits {
        ignores_conditions_of_puts: false,
        ignores_conditions_of_copies: random.u8(..3) == 0,
        ignores_conditions_of_deletions: is_in_a_store && random.u8(..3) == 0,
        has_random_tags: random.u8(..3) == 0,
        is_flaky: random.bool(),
        copies_by_uploads: random.bool(),
    };
    let calls = random.choice([Calls::All, Calls::All, Calls::OnlyLinks, Calls::OnlyRenames]).unwrap();
    let top =
        if is_in_a_store { Site::in_store("", Server::new(habits, random.fork())) } else { Site::on_disk("", calls) };
    let names = Vec::from_iter((0..OUTPUTS).map(|number| format!("{number}-{}", random.choice(NAMES).unwrap())));
    let outputs = Vec::from_iter(names.iter().map(|name| History::at(top.with_name(name))));
    for output in outputs.iter().filter(|_| !seed.is_multiple_of(3)) {
        output.site.publish(0);
    }
    // The names are free, and a user's jobs take them.
    let is_a_user = seed.is_multiple_of(6) && names.iter().all(|name| !name.ends_with(".zarr") || !is_in_a_store);
    let writer = is_a_user.then(|| Writer { user: Some("alice".into()), job: None, rights: Rights::Own });
    let terms = Terms { writer: writer.unwrap_or_default(), overwrite: true };
    let folder =
        Arc::new(Folder { outputs, terms, runs: Mutex::default(), job: Mutex::default(), stopped: Mutex::default() });

    // The runs have the same outputs, or two maps share companions, or one's map is another's companion.
    let overlap = random.u8(..3);
    let outputs_of_a_run = |random: &mut Rng| {
        let mut outputs = match overlap {
            0 => return vec![0, 2, 3],
            1 => vec![random.usize(..2), 2, 3],
            _ => vec![0, 1, 2],
        };
        random.shuffle(&mut outputs[usize::from(overlap == 1)..]);
        outputs[..random.usize(1..4).max(random.usize(1..4))].to_vec()
    };
    let role = |_| (random.u8(..16), random.u64(..ANSWERS), outputs_of_a_run(&mut random));
    let roles = Vec::from_iter((0..2 + seed % 4).map(role));
    let [has_a_user, has_late_requests, has_failures] = [4, 2, 3].map(|one_in| random.u8(..one_in) == 0);
    // About the calls that one writer makes.
    let length = if is_in_a_store { 200 } else { 750 };
    let (world, watched) = (World::new(random.fork(), length / 4), folder.clone());
    world.fail_one_call_in(has_failures.then_some(length));
    let interlude = move |random: &mut Rng| {
        let output = &watched.outputs[random.usize(..OUTPUTS)];
        if has_a_user && random.u32(..length / 2) == 0 {
            output.write_by_hand(random, !habits.ignores_conditions_of_deletions);
        }
        if let (Medium::Store(server), true) = (&output.site.medium, has_late_requests && random.u8(..10) == 0) {
            server.lock().unwrap().replay();
        }
        if random.u8(..if is_in_a_store { 3 } else { 12 }) == 0 {
            output.check_out();
            watched.check_order_of_outputs(has_a_user || has_failures || overlap == 2);
        }
    };
    world.interlude.get_or_init(|| Box::new(interlude));

    let check = || {
        let has = |role| roles.iter().any(|other| other.0 == role);
        let killed = world.run(roles.len(), 2 * u64::from(length), |number, process| {
            let (role, answer, ref outputs) = roles[number];
            let any = &folder.outputs[outputs[answer as usize % outputs.len()]];
            let outcome = match role {
                0..8 => folder.command(process, outputs, answer),
                8..13 => folder.node(process, outputs, answer, role == 12),
                13 => return any.restore(process).unwrap_or_default(),
                _ => any.site.log_for(Some(process)).reread().map_or(Ok(()), |log| log.finish_commit().map(drop)),
            };
            match outcome {
                Ok(()) | Err(OutputError::Overtaken { .. }) => {}
                Err(OutputError::Failed { cause, .. })
                    if (has(12) && cause.kind() == std::io::ErrorKind::Interrupted)
                        || ((overlap > 0 || has(13)) && cause.to_string().contains("is published without it")) => {}
                Err(error) => {
                    assert!(process.is_killed() || has_failures || has_a_user, "a writer has failed: {error}")
                }
            }
        });
        let unfinished = folder.outputs.iter().filter(|output| output.site.log().tail.awaits_companions).count();
        for output in &folder.outputs {
            let left_out = output.site.log().finish_commit().unwrap().1;
            assert!(left_out.is_empty() || has_a_user, "a companion cannot be finished: {left_out:?}");
            output.check_out();
        }
        folder.check_order_of_outputs(has_a_user);
        for run in folder.runs.lock().unwrap().iter() {
            let is_stopped = folder.stopped.lock().unwrap().contains(run) && !has_a_user;
            let is_uncommitted = is_stopped || !folder.is_committed(&run[0]);
            assert!(!is_uncommitted || !run.iter().any(|output| folder.is_committed(output)), "a failed run shows");
        }
        if overlap == 0 && !has(13) && !has_a_user {
            let answers = [0, 2, 3].map(|output| folder.outputs[output].site.answers());
            assert!(answers.iter().all(|answer| *answer == answers[0]), "the outputs are of {answers:?}");
        }
        let commits = folder.outputs.iter().map(History::check_order).sum();
        top.remove_ownerless_copies();
        let is_untouched = !(has_a_user || has_failures || (is_in_a_store && has_late_requests));
        folder.outputs.iter().for_each(|output| output.check_aftermath(false));
        folder.outputs.iter().filter(|_| is_untouched).for_each(History::check_nothing_is_left);
        [roles.len(), killed, commits, unfinished]
    };
    catch_unwind(AssertUnwindSafe(check)).unwrap_or_else(|_| {
        let troubles = format!("user {has_a_user}, late requests {has_late_requests}, failures {has_failures}");
        panic!("history {seed}: {names:?}, {calls:?}, {habits:?}, {roles:?}, {troubles}")
    })
}

fn run_many(is_in_a_store: bool) {
    let counts = each(4, seeds(300), |&seed| Ok(run(seed, is_in_a_store))).unwrap();
    let [processes, killed, commits, unfinished] =
        [0, 1, 2, 3].map(|kind| counts.iter().map(|count| count[kind]).sum::<usize>());
    println!(
        "{} histories: {processes} processes, {killed} killed, {commits} commits, {unfinished} groups left unfinished",
        counts.len()
    );
}

#[test]
fn on_a_disk_a_run_publishes_all_its_outputs_or_none() {
    run_many(false);
}

#[test]
fn in_a_store_a_run_publishes_all_its_outputs_or_none() {
    run_many(true);
}

/// A map and two companions of each kind, in each kind of storage, with the answer 1.
fn triples() -> impl Iterator<Item = [Site; 3]> {
    let of_name =
        |name| sites("").map(|top| ["", "sure-", "trust-"].map(|start| top.with_name(&format!("{start}{name}"))));
    NAMES.into_iter().flat_map(of_name).inspect(|sites| publish(&sites.each_ref().map(Site::claim), 1).unwrap())
}

fn answers(sites: &[Site]) -> Vec<u64> {
    sites.iter().flat_map(Site::answers).collect()
}

/// A writer that is killed just after the map's commit. Gives its drafts.
fn commit_and_die(sites: &[Site; 3], answer: u64) -> [Draft; 3] {
    let (claimed, map) = (sites.each_ref().map(Site::claim), sites[0].clone());
    let world = World::without_faults();
    let victim = world.clone();
    world.interlude.get_or_init(|| Box::new(move |_| victim.kill_all_if(map.log().tail.is_pending)));
    let killed = world.run(1, 1, |_, process| {
        let mut drafts = claimed.clone();
        drafts.iter_mut().zip(sites).for_each(|(draft, site)| draft.log = site.log_for(Some(process)));
        publish(&drafts, answer).unwrap_err();
        Group::new(drafts).abandon();
    });
    assert_eq!((killed, answers(sites)), (1, vec![1; 3]));
    claimed
}

#[test]
fn a_run_that_one_output_refuses_changes_none_and_overtakes_no_writer() {
    for (sites, refused) in (0..3).flat_map(|refused| triples().map(move |sites| (sites, refused))) {
        let [earlier, failing] = [(); 2].map(|()| sites.each_ref().map(Site::claim));
        let (drafts, contents): (Vec<_>, Vec<Contents>) =
            failing.iter().map(|draft| maps::write_if_open(draft, 2).unwrap()).unzip();
        let group = Group::new(drafts);
        let objection =
            |number, _: &crate::Occupant| if number == refused { Err(failing[0].log.unusable("no")) } else { Ok(()) };
        group.commit(&Vec::from_iter(&contents), &objection).unwrap_err();
        group.abandon();
        assert!(sites.iter().all(|site| site.log().versions().unwrap().len() == 1));
        publish(&earlier, 4).unwrap();
        assert_eq!(answers(&sites), [4; 3]);
    }
}

#[test]
fn a_killed_run_is_finished_by_anybody_and_costs_no_version() {
    for sites in triples() {
        commit_and_die(&sites, 2);
        assert!(sites[0].log().finish_commit().unwrap().1.is_empty());
        assert_eq!(answers(&sites), [2; 3]);
        publish(&sites.each_ref().map(Site::claim), 4).unwrap();
        for site in &sites {
            let kept = Vec::from_iter(site.log().versions().unwrap().iter().map(|version| version.kept));
            assert_eq!(kept, [Kept::Previous, Kept::Previous, Kept::Current]);
        }
    }
}

#[test]
fn a_job_that_is_cancelled_after_its_commit_publishes_every_output() {
    for sites in triples() {
        assert_eq!(Group::new(commit_and_die(&sites, 2)).withdraw().unwrap(), Standing::Published);
        assert_eq!(answers(&sites), [2; 3]);
    }
}

#[test]
fn a_later_writer_of_one_companion_keeps_it_and_the_first_is_told() {
    for sites in triples() {
        let group = Group::new(commit_and_die(&sites, 2));
        sites[1].publish(4);
        assert!(group.finish().unwrap_err().to_string().contains("is published without it"));
        assert_eq!((answers(&sites), group.awaits_install().unwrap()), (vec![2, 4, 2], false));
    }
}

#[test]
fn an_earlier_writer_of_one_companion_does_not_keep_it_from_its_map() {
    for sites in triples() {
        let earlier = sites[1].claim();
        commit_and_die(&sites, 2);
        maps::publish(&earlier, 3).unwrap();
        sites[0].log().finish_commit().unwrap();
        assert_eq!(answers(&sites), [2; 3]);
    }
}

#[test]
fn no_companion_comes_if_the_parts_of_its_map_are_lost() {
    for sites in triples() {
        let [map, ..] = commit_and_die(&sites, 2);
        map.log.storage.discard(&map.log.layout.drafts()).unwrap();
        assert!(sites[0].log().finish_commit().unwrap().1.is_empty());
        assert_eq!(answers(&sites), [1; 3]);
    }
}

#[test]
fn a_companion_that_is_out_of_reach_holds_no_map_up_and_comes_once_it_is_back() {
    let top = Site::on_disk("", Calls::All);
    let sites = ["map.tif", "sure.tif", "trust.tif"].map(|name| top.with_name(name));
    publish(&sites.each_ref().map(Site::claim), 1).unwrap();
    commit_and_die(&sites, 2);
    let own = sites[1].log().layout.records().parent().to_string();
    std::fs::rename(&own, format!("{own} away")).unwrap();
    assert!(matches!(sites[0].log().finish_commit().unwrap().1[..], [OutputError::Unseen(_)]));
    assert_eq!(answers(&sites), [2, 1, 2]);
    std::fs::rename(format!("{own} away"), &own).unwrap();
    let (log, left_out) = sites[0].log().finish_commit().unwrap();
    assert!(left_out.is_empty() && !log.tail.awaits_companions);
    assert_eq!(answers(&sites), [2; 3]);
}

#[test]
fn one_commit_takes_any_number_of_outputs() {
    for top in sites("") {
        let sites = Vec::from_iter((0..40).map(|year| top.with_name(&format!("{year}-{}", NAMES[year % 3]))));
        publish(&Vec::from_iter(sites.iter().map(Site::claim)), 5).unwrap();
        assert_eq!(answers(&sites), [5; 40]);
    }
}
