//! What half of the seeds suffer beyond a storm of short faults that all pass.

use clap::ValueEnum;
use seamline_protocol::Mode;

use crate::dice::Dice;
use crate::fault::Fault;

/// A seed has at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hardship {
    /// Faults last for minutes.
    LongFaults,
    /// So they do, and disks fail every operation meanwhile, or hang, often many together.
    LongOutages,
    /// Nodes leave often.
    Departures,
    /// Jobs are often cancelled, and forgotten in the storm.
    Forgetting,
    /// Inputs change often.
    ChangingInputs,
    /// Too few disks are harmed to lose anything, and the inputs are removed once all jobs have ended.
    RemovedInputs,
    /// After the storm the files of the uploads vanish under running nodes, and are uploaded again.
    VanishedUploads,
    /// Cramped nodes stand beside ample ones.
    UnequalNodes,
    /// After the storm one node never reads the inputs again.
    BlindNode,
    /// After the storm one disk is full for good.
    FullDisk,
    /// After the storm one disk fails half of its operations for good.
    FlakyDisk,
    /// After the storm one disk fails every operation for good.
    DeadDisk,
    /// After the storm one disk hangs for good.
    HungDisk,
    /// After the storm every link takes 0.3 s.
    LongLinks,
    /// After the storm every link loses a tenth of its packets.
    LossyLinks,
    /// After the storm every link carries 200 kB a second.
    ThinLinks,
}

impl Hardship {
    /// Every kind.
    pub fn all() -> impl Iterator<Item = Hardship> {
        Hardship::value_variants().iter().copied()
    }

    /// That of a seed. It is drawn with dice of its own, so it shifts no other throw of a seed that has none.
    pub(crate) fn of(seed: u64, mode: Mode) -> Option<Hardship> {
        let mut dice = Dice::new(!seed);
        let kinds = match mode {
            Mode::Cluster { .. } => Hardship::value_variants(),
            Mode::Alone | Mode::Scratch => &[Hardship::LongFaults, Hardship::LongOutages],
        };
        // Unset by default, so that a sweep covers every kind and a seed replays as it ran. Set it to aim all seeds at
        // one kind; how much sooner that finds a bug was not measured. See journal/the-simulators-hardships.md.
        if let Ok(name) = std::env::var("HARDSHIP") {
            let chosen = Hardship::from_str(&name, true).expect("HARDSHIP names a hardship");
            return kinds.contains(&chosen).then_some(chosen);
        }
        dice.percent(50).then(|| dice.one_of(kinds))
    }

    /// The fault that is sure to be among the seed's, if it can strike at all.
    pub(crate) fn brings(self) -> Option<Fault> {
        match self {
            Hardship::LongOutages => Some(Fault::SickDisk),
            Hardship::Departures => Some(Fault::Leave),
            Hardship::ChangingInputs => Some(Fault::ChangedInput),
            _ => None,
        }
    }

    /// Whether the promises hold with this fault besides.
    pub(crate) fn allows(self, fault: Fault) -> bool {
        use Fault::*;
        let loses_data =
            matches!(fault, Wipe | OldDisk | Corrupt | Disaster | Scrap | LostEtcd | OldEtcd | Recover | LostObject);
        self != Hardship::RemovedInputs || !(loses_data || fault == ChangedInput)
    }

    pub(crate) fn has_long_faults(self) -> bool {
        matches!(self, Hardship::LongFaults | Hardship::LongOutages)
    }
}
