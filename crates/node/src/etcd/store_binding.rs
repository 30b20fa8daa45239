//! A cluster keeps its store for good, and gets its first only if its operator means that.

use std::collections::BTreeSet;

use seamline_protocol::Address;
use seamline_protocol::stored::{Leadership, tagged};

use super::Etcd;
use super::peers::Greeting;

/// If one of these nodes knows that the cluster has a store, only a node with that store may recover it or lead it.
pub fn check_known_store(etcd: &Etcd, nodes: &[Greeting]) -> Result<(), String> {
    let known: Vec<&String> = nodes.iter().flat_map(|node| &node.store).collect();
    match known.first() {
        Some(store) if etcd.peers.given_store.as_ref().is_none_or(|own| !known.contains(&own)) => {
            Err(format!("the cluster keeps its work in a store; start this node with --store {store}"))
        }
        _ => Ok(()),
    }
}

/// Fails if one of these core nodes was not given this node's store.
fn check_agreement(etcd: &Etcd, nodes: &[Greeting]) -> Result<(), String> {
    match nodes.iter().find(|node| node.role.is_core() && node.given_store != etcd.peers.given_store) {
        Some(other) => Err(refusal_of_first_store(&format!("{} was not given it", other.address))),
        None => Ok(()),
    }
}

/// Whether an operator's recovery may use this node's store, although no survivor knows of one. An earlier release left
/// no note of it on the disks, so an arbiter of this cluster's shows that the flag is meant.
pub fn check_first_store(etcd: &Etcd, survivors: &[Greeting], has_arbiter: bool) -> Result<(), String> {
    let company = || check_company(survivors, etcd.peers.replicas, etcd.peers.folder.nodes().len());
    let verdict = check_agreement(etcd, survivors).and_then(|()| if has_arbiter { Ok(()) } else { company() });
    verdict.map_err(|why| format!("{why}; to recover it as it is, start this node without that flag"))
}

/// The survivors for which a recovery with this `store` waits. One that was given another would never take part, so it is
/// left out if its disk `may_be_spared`, and is imported once its flag is right.
pub fn participants(
    survivors: &[Greeting],
    store: Option<&String>,
    witness: Option<&str>,
    may_be_spared: bool,
) -> Result<Vec<Address>, String> {
    // If all were given one, the operator is adding it.
    let all_agree = survivors.windows(2).all(|pair| pair[0].given_store == pair[1].given_store);
    let fits = |node: &&Greeting| all_agree || node.given_store.as_ref() == store;
    let is_needed = |node: &&Greeting| !may_be_spared || witness == Some(&node.address);
    if let Some(Greeting { address, .. }) = survivors.iter().filter(is_needed).find(|node| !fits(node)) {
        let flag = store.map_or("without --store".into(), |store| format!("with --store {store}"));
        return Err(format!("{address} has another store than the cluster; start it {flag}, or stop it"));
    }
    Ok(survivors.iter().filter(fits).map(|node| node.address.as_str().into()).collect())
}

fn refusal_of_first_store(reason: &str) -> String {
    format!("this node has a --store, and the cluster has none; to add one, start all nodes again with it ({reason})")
}

/// Whether this node may claim the lead, in place of this value of the leader's key. A claim binds the cluster to its store.
pub async fn check_claim(etcd: &Etcd, last: &[u8]) -> Result<(), String> {
    let (peers, last) = (&etcd.peers, tagged::decode::<Leadership>(last).unwrap_or_default());
    let is_new_cluster = last.term == 0 && last.cluster.recoveries == 0;
    let mut nodes = vec![peers.greeting()];
    let is_unbound = |nodes: &[Greeting]| {
        last.store.is_none() && !last.cluster.needs_backup && nodes.iter().all(|node| node.store.is_none())
    };
    if is_unbound(&nodes) && peers.given_store.is_some() && !is_new_cluster {
        let predecessor = (last.term != 0).then(|| last.address.to_string());
        nodes = peers.greet(peers.addresses().into_iter().chain(predecessor)).await;
        if is_unbound(&nodes) {
            check_agreement(etcd, &nodes)?;
            check_company(
                &nodes,
                last.replicas.unwrap_or(1) as usize,
                last.nodes.saturating_sub(last.workers) as usize,
            )?;
        }
    }
    // Until a recovered cluster has had a leader, etcd does not say which store it has.
    check_known_store(etcd, &nodes)
}

/// After an outage, a node with a stray flag may be the first that is back.
fn check_company(nodes: &[Greeting], replicas: usize, known_core_nodes: usize) -> Result<(), String> {
    let machines: BTreeSet<_> = nodes.iter().filter(|node| node.role.is_core()).map(|node| &node.machine).collect();
    let needed = replicas / 2 + 1;
    let is_alone = nodes.len() == 1 && known_core_nodes > 1;
    if machines.len() < needed || is_alone { Err(refusal_of_first_store("too few of them answer")) } else { Ok(()) }
}
