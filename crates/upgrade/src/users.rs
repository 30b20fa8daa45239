//! The users, and the hashes of their tokens.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_protocol::Users;
use serde_json::json;

use crate::ledgers::Ledgers;
use crate::{Error, Format, Seal, decode, format3, format4, hash64};

const SEAL_PURPOSE: &str = "users";
const SEAL_BYTES: usize = 16;

/// Those on a node's disk.
pub fn of_mirror(format: Format, value: &[u8], seal: Seal) -> Result<Users, Error> {
    let mut users = Users::default();
    users.extend(match format {
        Format::V3 => rows_of(value, seal).unwrap_or_default(),
        Format::V4 => decode::<format4::Users>(value)?.rows,
    });
    Ok(users)
}

/// Those in etcd.
pub fn of_etcd(format: Format, value: &[u8], seal: Seal) -> Result<Users, Error> {
    match format {
        Format::V3 => of_mirror(format, &decode::<format3::Users>(value)?.table, seal),
        Format::V4 => of_mirror(format, value, seal),
    }
}

/// They get a row for each file that was published for a user, who may therefore replace it. Format 4 also has the
/// stamps by which the file is told from a later one of its name.
pub fn published(format: Format, value: &[u8], ledgers: &Ledgers) -> Result<Vec<Bytes>, Error> {
    let row = |user: &str, name: u64| Bytes::from(format!("published {name:016x} {user}"));
    let stamped = |user: &str, name: u64, stamp: u64| Bytes::from(format!("stamped {stamp:x} {name:016x} {user}"));
    Ok(match format {
        Format::V3 => ledgers.published().iter().map(|(path, user)| row(user, hash64(path.as_bytes()))).collect(),
        Format::V4 => {
            let owners = decode::<format4::Users>(value)?.owners;
            let mut rows = Vec::new();
            for (user, files) in &owners {
                for (&(name, _), file) in files {
                    // On a disk, the proof of a file that was about to be put in place is its stamp.
                    rows.extend([file.stamp, file.proof].into_iter().flatten().map(|it| stamped(user, name, it)));
                }
            }
            rows
        }
    })
}

/// A table that was not sealed with the cluster's key has never counted, and must not come to count now.
fn rows_of(table: &[u8], seal: Seal) -> Option<Vec<Bytes>> {
    let (its_seal, text) = str::from_utf8(table).ok()?.split_once('\n')?;
    if blake3::Hash::from_hex(its_seal).ok()? != seal(SEAL_PURPOSE, text.as_bytes()) {
        return None;
    }
    let mut rows = Vec::new();
    for (hash, user) in serde_json::from_str::<BTreeMap<String, format3::User>>(text).ok()? {
        rows.push(json!([hash, user.name, user.role, user.priority]).to_string());
        rows.extend(user.revoked.then(|| json!(hash).to_string()));
    }
    let sealed = |row: &[u8]| [&seal(SEAL_PURPOSE, row).as_bytes()[..SEAL_BYTES], row].concat().into();
    Some(rows.iter().map(|row| sealed(row.as_bytes())).collect())
}
