//! Keeps a cluster off the keys that a cluster with other credentials has in the user's own etcd.
//!
//! That etcd lets in whoever has its address, so it shows nothing of who belongs. Whoever founds it or takes the lead
//! therefore notes its credentials there. A node with other credentials may go on only if its disk is of that cluster,
//! which is how the credentials get replaced.

use bytes::Bytes;
use seamline_protocol::{ClusterIdentity, EtcdOp, EtcdReply, LEADER_KEY, inherited_log_bytes};
use serde::{Deserialize, Serialize};

use super::{Etcd, prefix};

/// It begins like [`LEADER_KEY`], so that whoever reads that gets this too.
const OWNER_KEY: &str = "leader-credentials";

#[derive(Serialize, Deserialize)]
struct Owner {
    /// What all the cluster's identities have in common.
    origin: u64,
    /// A hash of the certificate of its authority.
    authority: String,
}

/// The key and the value which say that the cluster of this identity has this node's credentials.
pub fn note(etcd: &Etcd, identity: &ClusterIdentity) -> (String, Bytes) {
    let owner = Owner { origin: identity.origin, authority: etcd.authority.clone() };
    (OWNER_KEY.into(), serde_json::to_vec(&owner).expect("an owner is plain data").into())
}

/// If an operation is a claim to lead, the same with a [`note`].
pub fn claim_with_note(etcd: &Etcd, op: &EtcdOp) -> Option<EtcdOp> {
    inherited_log_bytes(op)?;
    let mut claim = op.clone();
    if let EtcdOp::Swap { put, .. } = &mut claim {
        put.push(note(etcd, &etcd.peers.identity()?));
    }
    Some(claim)
}

/// Passes on what was read under [`LEADER_KEY`], unless it is another cluster's.
pub fn check(etcd: &Etcd, reply: EtcdReply) -> Result<EtcdReply, String> {
    let EtcdReply::Values(values) = &reply else { return Ok(reply) };
    let value_of = |wanted| values.iter().find(|(key, _)| key == wanted).map(|(_, value)| value);
    let owner = value_of(LEADER_KEY).and(value_of(OWNER_KEY)).and_then(|it| serde_json::from_slice::<Owner>(it).ok());
    let own_origin = etcd.peers.identity().map(|identity| identity.origin);
    if owner.is_none_or(|owner| owner.authority == etcd.authority || Some(owner.origin) == own_origin) {
        return Ok(reply);
    }
    let prefix = prefix(&etcd.cluster);
    let refusal = format!(
        "your etcd has a cluster with other credentials under {prefix}; for a cluster of its own, start every node of \
         this one with another --cluster-id"
    );
    if own_origin.is_some() {
        return Err(format!("{refusal}, and run `seamline cluster recover`"));
    }
    Err(format!(
        "{refusal}; to join that one, give this node its credentials; if you have replaced them, this node joins once \
         the others have restarted with the new ones, or if none has its disk any more, after \
         `etcdctl del {prefix}{OWNER_KEY}`"
    ))
}
