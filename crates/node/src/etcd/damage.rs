//! Values in the user's own etcd that fail their checksum: damaged ones, and those of another version of Seamline.
//!
//! The members of that etcd cannot be replaced from here, so a recovery clears the damage in place. It halts etcd first,
//! so that nobody leads without the values that are taken out. Those are kept under [`SET_ASIDE_PREFIX`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use seamline_protocol::{EtcdHealth, EtcdReply, IDENTITY_KEY, LEADER_KEY, RECORD_PREFIXES, REPORTS_PREFIX};
use tokio::time::{sleep, timeout};

use super::gateway::{CallError, Gateway, Unsound};
use super::{Etcd, prefix};

/// Nothing reads the keys that begin with this.
const SET_ASIDE_PREFIX: &str = "damaged/";

const CALL_LIMIT: Duration = Duration::from_secs(8);

/// A call that fails, as calls do during an election, is made again for so long.
const RETRIES_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A record may take a megabyte, and a report is far smaller.
const RECORDS_PER_PAGE: usize = 32;
const REPORTS_PER_PAGE: usize = 1000;

/// The damaged values, unless some member has none. That member serves the cluster by itself.
pub async fn find(etcd: &Etcd) -> Result<Option<Vec<Unsound>>, String> {
    let members = etcd.members();
    let prefix = prefix(&etcd.cluster);
    let scans = join_all(members.iter().map(|member| scan(member, &prefix))).await;
    if scans.iter().all(Result::is_err) || scans.iter().flatten().any(Vec::is_empty) {
        return Ok(None);
    }
    if let Some(refusal) = other_version(etcd).await {
        return Err(refusal);
    }
    let mut found = Vec::new();
    for scan in scans {
        let values = scan.map_err(|error| {
            format!(
                "your etcd has a damaged value, and a member that may have a sound copy does not answer ({error}); \
                 start it, or if it is gone for good, restart the nodes without it in --etcd"
            )
        })?;
        found.extend(values);
    }
    // A member whose value of the leader's key is damaged applies no more commits, so the latest value counts.
    found.sort_by_key(|value| value.revision);
    let by_key: BTreeMap<_, _> = found.into_iter().map(|value| (value.key.clone(), value)).collect();
    Ok(Some(by_key.into_values().collect()))
}

/// Halts etcd, and then replaces each value by another member's sound copy, or else sets it aside.
pub async fn clear(etcd: &Etcd, damaged: Vec<Unsound>) -> Result<(), CallError> {
    let members = etcd.members();
    let prefix = prefix(&etcd.cluster);
    let leader_key = format!("{prefix}{LEADER_KEY}").into_bytes();
    // To halt etcd is to compare this key. If it is set aside instead, nobody can lead either.
    if let Some(value) = damaged.iter().find(|value| value.key == leader_key) {
        clear_one(&members, &prefix, value).await?;
    }
    // A member that has fallen behind may still have no sound value to compare.
    for member in &members {
        halt(member, &prefix).await?;
    }
    for value in damaged.iter().filter(|value| value.key != leader_key) {
        clear_one(&members, &prefix, value).await?;
    }
    Ok(())
}

/// Refuses to create a cluster among keys that it would take for its own, and could not read.
pub async fn check_no_leftovers(etcd: &Etcd) -> Result<(), String> {
    let mut failure = String::new();
    for member in etcd.members() {
        match scan(&member, &prefix(&etcd.cluster)).await {
            Ok(unsound) if unsound.is_empty() => return Ok(()),
            Ok(_) => return Err(refusal_of_other_version(etcd)),
            Err(error) => failure = error.to_string(),
        }
    }
    Err(failure)
}

/// What to say of a value that fails its checksum, if none of the keys that name the cluster passes it either.
pub async fn other_version(etcd: &Etcd) -> Option<String> {
    let prefix = prefix(&etcd.cluster);
    let has_none = async |member: &Gateway| {
        for start in [IDENTITY_KEY, LEADER_KEY] {
            if limited(member, || member.read_sound(&prefix, start)).await? != EtcdReply::Values(Vec::new()) {
                return Ok(false);
            }
        }
        Ok::<_, CallError>(true)
    };
    for member in etcd.members() {
        if let Ok(has_none) = has_none(&member).await {
            return has_none.then(|| refusal_of_other_version(etcd));
        }
    }
    None
}

fn refusal_of_other_version(etcd: &Etcd) -> String {
    let prefix = prefix(&etcd.cluster);
    format!(
        "your etcd has keys under {prefix} that this version cannot read, as if another version of Seamline wrote \
         them; start every node with another --cluster-id, or if nothing needs those keys any more, delete them with \
         `etcdctl del --prefix {prefix}`"
    )
}

/// The values that fail their checksum on one member, among the keys that a cluster reads.
async fn scan(member: &Gateway, prefix: &str) -> Result<Vec<Unsound>, CallError> {
    let mut unsound = Vec::new();
    for start in [IDENTITY_KEY, LEADER_KEY, REPORTS_PREFIX].into_iter().chain(RECORD_PREFIXES) {
        let limit = if start == REPORTS_PREFIX { REPORTS_PER_PAGE } else { RECORDS_PER_PAGE };
        let mut from = None;
        loop {
            let (page, next) = limited(member, || member.read_unsound_page(prefix, start, from.clone(), limit)).await?;
            unsound.extend(page);
            from = next;
            if from.is_none() {
                break;
            }
        }
    }
    Ok(unsound)
}

async fn halt(member: &Gateway, prefix: &str) -> Result<(), CallError> {
    let started = Instant::now();
    loop {
        let EtcdReply::Values(values) = limited(member, || member.read_sound(prefix, LEADER_KEY)).await? else {
            unreachable!("it was a read")
        };
        let leader = values.iter().find(|(key, _)| key == LEADER_KEY);
        let halting = leader.and_then(|(_, value)| EtcdHealth::halting(value, "it had a damaged value".into()));
        let Some(halting) = halting else { return Ok(()) };
        if started.elapsed() > RETRIES_LIMIT + CALL_LIMIT {
            return Err(member.unknown("it could not be halted; try again"));
        }
        if limited(member, || member.apply(prefix, &halting)).await?.0 == EtcdReply::Swapped(true) {
            return Ok(());
        }
    }
}

async fn clear_one(members: &[Gateway], prefix: &str, value: &Unsound) -> Result<(), CallError> {
    for member in members {
        if limited(member, || member.write_again_if_sound(value)).await? {
            return Ok(());
        }
    }
    let name = String::from_utf8_lossy(&value.key[prefix.len()..]);
    let aside = format!("{prefix}{SET_ASIDE_PREFIX}{}/{name}", value.revision);
    tracing::warn!("no member of etcd has a sound value for {name}, so it is moved to {aside}");
    limited(&members[0], || members[0].set_aside(value, &aside)).await
}

/// The call must be safe to repeat.
async fn limited<T, F>(member: &Gateway, call: impl Fn() -> F) -> Result<T, CallError>
where
    F: Future<Output = Result<T, CallError>>,
{
    let started = Instant::now();
    loop {
        match timeout(CALL_LIMIT, call()).await.unwrap_or_else(|_| Err(member.unknown("no answer in time"))) {
            Err(CallError::Unknown(..)) if started.elapsed() < RETRIES_LIMIT => {}
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}
