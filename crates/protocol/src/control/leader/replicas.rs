//! How many replicas the cluster keeps, when its nodes were not all told the same number.
//!
//! No one node may decide that: a lower number deletes copies, and a higher one may pause every job. So the number is in
//! etcd. It rises when most machines ask for that, and falls only when all do. One that is down has not asked. Either
//! way they must be enough to save a round under the higher number.

use std::collections::BTreeSet;

use super::nodes::Nodes;

/// The number that the cluster should go by, given the one that it has gone by so far.
pub fn due(nodes: &Nodes, so_far: Option<u32>) -> Option<u32> {
    let numbers: BTreeSet<u32> = nodes.core().map(|(_, peer)| peer.replicas).collect();
    if numbers.iter().all(|&number| Some(number) == so_far) {
        return so_far;
    }
    let votes = numbers.iter().map(|&number| (nodes.machines_with(|peer| peer.replicas == number), number));
    let (machines, wanted) = votes.max()?;
    let Some(so_far) = so_far else { return Some(wanted) };
    let is_unanimous = numbers.len() == 1
        && nodes.absentees.are_all_back(nodes.view(), |member| nodes.at(&member.profile.address).is_some());
    let is_agreed = if wanted > so_far { 2 * machines > nodes.machines() } else { is_unanimous };
    let are_enough = machines > wanted.max(so_far) as usize / 2;
    Some(if is_agreed && are_enough { wanted } else { so_far })
}
