//! What one round of greetings tells a node whose member is stopped, and finds no leader.

use seamline_protocol::voters::{self, Log, Report};

use super::directory::Listing;
use super::peers::{Greeting, Peers};
use super::supervisor::MemberState;

/// The members' logs, of which one is known to have every commit.
#[derive(Debug)]
pub struct Survey {
    pub own: Log,
    pub others: Vec<Report>,
    /// The node that has that log.
    pub witness: String,
    /// Whether a majority of the voters run, so that they may well elect a leader without this one.
    pub has_running_majority: bool,
}

impl Survey {
    /// There is none while some commit could be in a log that is not among the `answers`.
    pub fn of(peers: &Peers, answers: &[Greeting]) -> Option<Survey> {
        let MemberState::Stopped(own) = peers.supervisor.state() else { return None };
        if answers.iter().any(|answer| answer.member.has_leader()) {
            return None;
        }
        let others: Vec<Report> =
            answers.iter().filter(|answer| answer.address != peers.address).filter_map(report).collect();
        let directory = peers.directory();
        let is_emptied =
            |member: &&Listing| answers.iter().any(|it| it.address == member.address && it.has_lost(member));
        let emptied = directory.members.iter().filter(is_emptied).map(|member| member.id).collect();
        let newest = voters::recoverable_log(&own, &others, &emptied).ok()?;
        // A node without a vote may remember better than all these logs.
        let is_outdated = directory.index > newest.position.last_index;
        let is_lone = newest.memberships().any(|voters| voters.len() == 1);
        if is_outdated || (is_lone && !peers.has_company(answers)) {
            return None;
        }
        let witness =
            answers.iter().find(|answer| report(answer).is_some_and(|it| it.log() == newest))?.address.clone();
        let runs =
            |report: &&Report| !matches!(report, Report::Stopped(_)) && newest.voters.contains(&report.log().member);
        let has_running_majority = 2 * others.iter().filter(runs).count() > newest.voters.len();
        Some(Survey { own, others, witness, has_running_majority })
    }
}

/// Whether every voter's node is among the answers, and yet too few of them run for an election.
pub fn lacks_quorum_with_all_back(peers: &Peers, answers: &[Greeting]) -> bool {
    let directory = peers.directory();
    // A node hears of a removal up to a second later than its member.
    let logs = Vec::from_iter(answers.iter().filter_map(report));
    let is_removed =
        |voter: &Listing| voter.id != 0 && logs.iter().any(|it| it.log().has_removed(voter.id, directory.index));
    let voters: Option<Vec<&Greeting>> = directory
        .voters()
        .filter(|voter| !is_removed(voter))
        .map(|voter| answers.iter().find(|it| it.address == voter.address))
        .collect();
    let Some(voters) = voters.filter(|voters| !voters.is_empty()) else { return false };
    let running = voters.iter().filter(|voter| voter.member.is_running()).count();
    let is_believable = voters.len() > 1 || peers.has_company(answers);
    is_believable && 2 * running <= voters.len() && !answers.iter().any(|answer| answer.member.has_leader())
}

fn report(answer: &Greeting) -> Option<Report> {
    match &answer.member {
        MemberState::Stopped(log) => Some(Report::Stopped(log.clone())),
        _ => answer.running_log.clone(),
    }
}
