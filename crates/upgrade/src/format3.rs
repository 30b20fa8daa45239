//! Where the stored types of release 0.2.0 differ from [those of 0.3.0](crate::format4). Nothing here may ever change.

#![allow(dead_code, reason = "a field that is not converted has to be read all the same")]

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::by_names;
use crate::format4::{
    self, InputError, Plan, Publication, Recomputed, Recovered, Round, SavedRound, Submission, Summary,
};

/// A field that takes no bytes here, and has its default in format 4.
#[derive(Deserialize)]
pub struct Absent<T>(PhantomData<T>);

#[derive(Deserialize)]
pub enum Part {
    Header(Box<Header>),
    Round(Round, SavedRound),
    Fate(Round, Box<Fate>),
}

#[derive(Deserialize)]
pub struct Header {
    pub submission: Submission<Absent<u64>>,
    pub plan: Plan<Absent<u64>>,
    pub submitted: Duration,
}

#[derive(Deserialize)]
pub struct Fate {
    pub cancelled: bool,
    pub failure: Option<InputError>,
    pub recovered: Option<Recovered>,
    pub forgotten: bool,
    pub rewinds: u32,
    pub caught_up: u32,
    pub publication: Publication,
    pub recomputed: Vec<Recomputed>,
    pub summary: Option<Summary>,
}

/// The table is a seal in hexadecimal, a newline, and JSON with a [`User`] under each token's hash.
#[derive(Deserialize)]
pub struct Users {
    pub version: u64,
    pub table: Bytes,
}

#[derive(Deserialize)]
pub struct User {
    pub name: String,
    pub role: String,
    pub priority: String,
    pub revoked: bool,
}

#[derive(Deserialize)]
pub struct ClusterIdentity {
    pub origin: u64,
    pub recoveries: u32,
    pub nonce: u64,
    pub survivors: Vec<String>,
}

#[derive(Deserialize)]
pub struct Leadership {
    pub cluster: ClusterIdentity,
    pub serial: u64,
    pub term: u64,
    pub address: String,
    pub incarnation: u64,
    pub nodes: u32,
    pub weak: bool,
    pub heir: Option<String>,
    pub recovering: bool,
    pub halted: Option<String>,
}

impl<T: Default + Serialize> Serialize for Absent<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        T::default().serialize(serializer)
    }
}

impl From<Part> for format4::Part {
    fn from(part: Part) -> Self {
        match part {
            Part::Header(header) => Self::Header(Box::new(format4::Header {
                submission: by_names(&header.submission).expect("it is the same type"),
                plan: by_names(&header.plan).expect("it is the same type"),
                submitted: header.submitted,
                fingerprint: 0,
                former_id: None,
            })),
            Part::Round(round, saved) => Self::Round(round, saved),
            Part::Fate(rounds, fate) => {
                let Fate {
                    cancelled,
                    failure,
                    recovered,
                    forgotten,
                    rewinds,
                    caught_up,
                    publication,
                    recomputed,
                    summary,
                } = *fate;
                let fate = format4::Fate {
                    cancelled,
                    failure,
                    recovered,
                    forgotten,
                    rewinds,
                    caught_up,
                    publication,
                    recomputed,
                    summary,
                    ..Default::default()
                };
                Self::Fate(rounds, fate.into())
            }
        }
    }
}

impl From<ClusterIdentity> for format4::ClusterIdentity {
    fn from(ClusterIdentity { origin, recoveries, nonce, survivors }: ClusterIdentity) -> Self {
        Self { origin, recoveries, nonce, survivors, ..Self::default() }
    }
}

impl From<Leadership> for format4::Leadership {
    fn from(Leadership { cluster, serial, nodes, recovering, halted, .. }: Leadership) -> Self {
        Self { cluster: cluster.into(), serial, nodes, recovering, halted, ..Self::default() }
    }
}
