//! A writer's place in the logs of all the paths of its [`Destination`].
//!
//! A command reads, claims and commits in one process. A job that owns its output does each in another: its client
//! reads, a node claims at the submission, and any node commits.

use seamline_io::OutputError;
use seamline_publish::{Claim, Group, Log, Position, Standing, Terms, Writer};
use serde::{Deserialize, Serialize};

use super::dated::DatedLogs;
use super::{Destination, Draft};
use crate::{About, DATE, Task};

/// The logs as a command has read them. It does that first of all, since to open a model or to reach a cluster may take
/// hours, and the result of a command that begins meanwhile must stay.
///
/// If one cannot be read, that is told with the [draft](Destination::draft), after any fault of the model's.
pub struct Beginning(Result<Vec<Log>, OutputError>, Option<Result<DatedLogs, OutputError>>);

/// The last number of each log, as a job's client has read it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Positions(Vec<Position>);

/// A job's claim in each log. Whoever has these can write its pieces, so they are a secret.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(Vec<Claim>);

impl Positions {
    /// A node has read these. Wherever its client turns out to read the same log, the client's earlier reading counts.
    pub fn or_earlier(self, before: &Positions, after: &Positions) -> Positions {
        let readings = self.0.into_iter().zip(&before.0).zip(&after.0);
        Positions(
            readings.map(|((node, before), after)| if node.is_in_log_of(*after) { *before } else { node }).collect(),
        )
    }
}

impl Beginning {
    /// This writes nothing. If OUT is still a pattern, it reads the log of every date that has one.
    pub fn now(to: &Destination) -> Beginning {
        let dated = DatedLogs::now(&to.path);
        Beginning(to.paths().skip(usize::from(dated.is_some())).map(Log::read).collect(), dated)
    }

    /// Those of the destination's paths, now that its dates are known.
    fn into_logs(self, to: &Destination) -> Result<Vec<Log>, OutputError> {
        let Beginning(others, Some(dated)) = self else { return self.0 };
        let mut dated = dated?;
        let maps = to.paths().take(1 + to.later.len()).map(|path| dated.take(path));
        maps.chain(others?.into_iter().map(Ok)).collect()
    }

    /// That of OUT.
    pub(crate) fn log(&self) -> Result<&Log, OutputError> {
        Ok(&self.logs()?[0])
    }

    pub(crate) fn logs(&self) -> Result<&[Log], OutputError> {
        if self.1.is_some() {
            return Err(OutputError::Unusable(format!("{DATE} is for a series; give an input for each date")));
        }
        self.0.as_deref().map_err(|error| OutputError::Unusable(error.to_string()))
    }
}

impl Draft {
    /// That of its command, if it has not been announced.
    pub fn beginning(&mut self) -> Beginning {
        Beginning(Ok(self.versions().map(|version| version.log.clone()).collect()), None)
    }
}

impl Destination {
    /// Makes sure, before any work, that a command can write the result of this task here.
    pub fn draft(&self, beginning: Beginning, task: &Task, model: &About) -> Result<Draft, OutputError> {
        self.checked(beginning.into_logs(self), &Writer::default(), task, model)
    }

    fn checked(
        &self,
        logs: Result<Vec<Log>, OutputError>,
        writer: &Writer,
        task: &Task,
        model: &About,
    ) -> Result<Draft, OutputError> {
        model.inputs.check_apart(self.paths())?;
        let draft = Draft::new(self, self.versions(logs?, writer), task, model)?;
        draft.check(model).map(|()| draft)
    }

    fn logs(&self) -> Result<Vec<Log>, OutputError> {
        self.paths().map(Log::read).collect()
    }

    fn versions(&self, logs: Vec<Log>, writer: &Writer) -> Vec<seamline_publish::Draft> {
        let terms = Terms { writer: writer.clone(), overwrite: self.overwrite };
        logs.into_iter().map(|log| seamline_publish::Draft::new(log, terms.clone())).collect()
    }

    /// Reads the logs for a job that is yet to be submitted, and writes nothing.
    pub fn positions(&self) -> Result<Positions, OutputError> {
        Ok(Positions(self.logs()?.iter().map(Log::position).collect()))
    }

    /// The same as they [were](Log::position_at) at an earlier time.
    pub fn positions_at(&self, time: u64) -> Result<Positions, OutputError> {
        self.logs()?.iter().map(|log| log.position_at(time)).collect::<Result<_, _>>().map(Positions)
    }

    /// Refuses what a [claim](Destination::claim) would, and appends nothing.
    pub fn check(&self, writer: &Writer, task: &Task, model: &About) -> Result<(), OutputError> {
        self.checked(self.logs(), writer, task, model).map(drop)
    }

    /// Gives a job that is being submitted its place in the order of writers. A claim that is never used stops nobody.
    pub fn claim(
        &self,
        Positions(seen): &Positions,
        writer: &Writer,
        task: &Task,
        model: &About,
    ) -> Result<Claims, OutputError> {
        let mut draft = self.checked(self.logs(), writer, task, model)?;
        let seen = || seen.iter().copied().chain(std::iter::repeat(Position::default()));
        draft.versions().zip(seen()).try_for_each(|(version, seen)| version.check_in_time(seen))?;
        Group::claim(seen().zip(draft.versions()))?;
        Ok(Claims(draft.versions().map(|version| version.ticket().clone()).collect()))
    }

    fn resumed(&self, Claims(claims): &Claims, writer: &Writer) -> Result<Vec<seamline_publish::Draft>, OutputError> {
        let mut versions = self.versions(self.paths().map(Log::unread).collect::<Result<_, _>>()?, writer);
        versions.iter_mut().zip(claims).for_each(|(version, claim)| version.resume(claim.clone()));
        Ok(versions)
    }

    /// Goes on with a job's output from where other processes have got, even if they are still at work. To drop this
    /// draft removes nothing.
    pub fn resume(&self, claims: &Claims, writer: &Writer, task: &Task, model: &About) -> Result<Draft, OutputError> {
        let versions = self.resumed(claims, writer)?;
        versions.iter().try_for_each(|version| version.is_open().map(drop))?;
        // Its outputs were checked at its submission, and it no longer needs its input.
        model.inputs.check_still_apart(self.paths())?;
        Ok(Draft::new(self, versions, task, model)?.shared())
    }

    fn group(&self, claims: &Claims) -> Result<Group, OutputError> {
        Ok(Group::new(self.resumed(claims, &Writer::default())?))
    }

    /// What has become of a job's claims, as this machine sees it. That writes nothing.
    pub fn standing(&self, claims: &Claims) -> Result<Standing, OutputError> {
        self.group(claims)?.standing()
    }

    /// Whether its files are committed, and not yet all in place.
    pub fn awaits_install(&self, claims: &Claims) -> Result<bool, OutputError> {
        self.group(claims)?.awaits_install()
    }

    /// If its files have been committed, this puts them in place and gives their names.
    pub fn finish(&self, claims: &Claims) -> Result<Option<String>, OutputError> {
        let is_published = self.group(claims)?.finish()?;
        Ok(is_published.then(|| self.paths().map(|path| path.display().to_string()).collect::<Vec<_>>().join(" and ")))
    }

    /// Makes sure that no process commits under these claims from now on, and removes what they have left. If one has
    /// committed, the files are put in place instead.
    pub fn withdraw(&self, claims: &Claims) -> Result<Standing, OutputError> {
        self.group(claims)?.withdraw()
    }
}
