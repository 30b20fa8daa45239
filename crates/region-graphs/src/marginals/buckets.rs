//! A tile's regions, gathered into *clusters* by mini-bucket elimination (Dechter and Rish; Liu and Ihler).
//!
//! Each region goes to the bucket of its earliest variable, and a bucket is packed into as few clusters as a limit on
//! their entries allows. A cluster's other variables are its *head*, which goes on to a later bucket as a child region.

use std::collections::BTreeMap;

use seamline_model::graph::{Piece, Table};

use crate::frame::{Frame, Source};
use crate::net::Kernel;
use crate::projection::{Projection, entries};

/// So many of a bucket's clusters are tried for each region. A hub's bucket has thousands.
const TRIED_MAX: usize = 32;

#[derive(Default)]
struct Cluster {
    /// Its variables, latest first. The last is the one that it eliminates.
    scope: Vec<u32>,
    /// Its regions, as places in the piece, and the earlier clusters whose heads it holds.
    regions: Vec<usize>,
    heads: Vec<usize>,
    /// A structured region that is too large to write out shares its cluster with nothing.
    is_closed: bool,
    is_weak: bool,
}

/// A tile's clusters in order of elimination, and its robust regions that are too large for any.
pub(super) struct Buckets {
    clusters: Vec<Cluster>,
    stars: Vec<usize>,
    /// The piece's variables, earliest first.
    order: Vec<u32>,
    /// The entries of all clusters.
    pub entries: u64,
}

/// A factor of the net, as a term `weight * entropy(variable | head)`.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub variable: u32,
    pub head_port: usize,
    pub is_weak: bool,
}

impl Buckets {
    /// `turn` orders the piece's variables. A structured region is written out if it has at most `tabulated_max` entries.
    pub fn new(piece: &Piece, turn: impl Fn(u32) -> u64, limit: u64, tabulated_max: u64, weak_below: i64) -> Buckets {
        let size = |scope: &[u32]| entries(scope.iter().map(|&variable| piece.variables[variable as usize].labels));
        let sorted = |mut scope: Vec<u32>| {
            scope.sort_unstable_by_key(|&variable| std::cmp::Reverse(turn(variable)));
            scope.dedup();
            scope
        };
        let (mut waiting, mut stars) = (BTreeMap::new(), Vec::new());
        let wait = |waiting: &mut BTreeMap<u64, Vec<Cluster>>, item: Cluster| {
            waiting.entry(turn(item.scope[item.scope.len() - 1])).or_default().push(item);
        };
        for (i, region) in piece.regions.iter().enumerate().filter(|(_, region)| region.owner == piece.tile) {
            // Variables with one label add nothing to a table's size, but eliminating them takes a cluster each.
            let is_large = size(&region.scope) > tabulated_max || region.scope.len() > usize::BITS as usize;
            let is_closed = !matches!(region.table, Table::Dense(_)) && is_large;
            if is_closed && matches!(region.table, Table::Robust { .. }) {
                stars.push(i);
            } else {
                let scope = sorted(region.scope.clone());
                wait(&mut waiting, Cluster { scope, regions: vec![i], heads: Vec::new(), is_closed, is_weak: super::coupling::strength(piece, region) < weak_below });
            }
        }
        let order = sorted((0..piece.variables.len() as u32).collect()).into_iter().rev().collect();
        let mut buckets = Buckets { clusters: Vec::new(), stars, order, entries: 0 };
        while let Some((_, mut items)) = waiting.pop_first() {
            items.sort_by_key(|item| (item.is_weak, std::cmp::Reverse(size(&item.scope))));
            let first = buckets.clusters.len();
            for item in items {
                let open = buckets.clusters[first..]
                    .iter_mut()
                    .take(TRIED_MAX)
                    .filter(|cluster| !cluster.is_closed && !item.is_closed);
                let joined = open.map(|cluster| (sorted([&cluster.scope[..], &item.scope].concat()), cluster));
                let fitting =
                    joined.filter(|(scope, cluster)| (size(scope) <= limit && !item.is_weak) || scope.len() == cluster.scope.len());
                match fitting.min_by_key(|(scope, cluster)| scope.len() - cluster.scope.len()) {
                    Some((scope, cluster)) => {
                        cluster.scope = scope;
                        cluster.regions.extend(item.regions);
                        cluster.heads.extend(item.heads);
                    }
                    None => buckets.clusters.push(item),
                }
            }
            for (i, cluster) in buckets.clusters.iter().enumerate().skip(first) {
                buckets.entries += if cluster.is_closed { 0 } else { size(&cluster.scope) };
                if cluster.scope.len() > 2 {
                    let scope = cluster.scope[..cluster.scope.len() - 1].to_vec();
                    wait(&mut waiting, Cluster { scope, heads: vec![i], ..Cluster::default() });
                }
            }
        }
        buckets
    }

    /// The variable that each cluster or spoke eliminates.
    pub fn eliminated<'a>(&'a self, piece: &'a Piece) -> impl Iterator<Item = u32> + 'a {
        let members = self.stars.iter().flat_map(|&region| &piece.regions[region].scope);
        self.clusters.iter().filter_map(|cluster| cluster.scope.last()).chain(members).copied()
    }

    /// Adds a factor for each cluster and spoke. Gives their terms, and the nodes in order of elimination.
    pub fn build(&self, frame: &mut Frame<'_>) -> (Vec<Term>, Vec<usize>) {
        let (piece, mut terms, mut head_nodes) = (frame.piece, Vec::new(), Vec::new());
        let mut before = vec![Vec::new(); piece.variables.len()];
        let mut separators: Vec<(u32, (usize, usize, Vec<u32>))> = Vec::new();
        if super::knob("SEP", 0.0) > 0.0 {
            for (b, second) in self.clusters.iter().enumerate() {
                let same = (0..b).rev().take_while(|&a| self.clusters[a].scope.last() == second.scope.last());
                let common = |a: usize| (a, b, second.scope.iter().copied().filter(|v| self.clusters[a].scope.contains(v)).collect::<Vec<_>>());
                let mut all: Vec<_> = same.map(common).filter(|it| it.2.len() > 1).collect();
                all.sort_by_key(|it| it.2.len());
                for best in all.into_iter().rev().take(super::knob("SEP", 0.0) as usize) {
                    let node = frame.add_node(entries(best.2.iter().map(|&v| piece.variables[v as usize].labels)) as u32, Source::Variable(&[0; 1 << 16]));
                    before[*second.scope.last().unwrap() as usize].push(node as usize);
                    separators.push((node, best));
                }
            }
            frame.first_joint = frame.net.nodes.len();
        }
        for (index, cluster) in self.clusters.iter().enumerate() {
            let (&variable, head) = cluster.scope.split_last().expect("a cluster has two variables or more");
            let sizes: Vec<u32> =
                cluster.scope.iter().map(|&variable| piece.variables[variable as usize].labels).collect();
            terms.push(Term { variable, head_port: frame.net.ports.len(), is_weak: cluster.is_weak });
            let head_size = entries(sizes[..head.len()].iter().copied()) as u32;
            head_nodes.push(if let &[single] = head { single } else { frame.add_node(head_size, Source::Nothing) });
            if let (&[region], []) = (&cluster.regions[..], &cluster.heads[..])
                && let Table::Potts { cost } = piece.regions[region].table
            {
                frame.add_potts(&cluster.scope, cost);
                continue;
            }
            let table = cluster.table(frame, &sizes);
            frame.net.add_factor(Kernel::Dense(table));
            frame.net.add_dense_port(head_nodes[head_nodes.len() - 1], &sizes, &(0..head.len()).collect::<Vec<_>>());
            frame.net.add_dense_port(variable, &sizes, &[head.len()]);
            for &earlier in &cluster.heads {
                let scope = &self.clusters[earlier].scope;
                let place =
                    |variable| cluster.scope.iter().position(|other| other == variable).expect("it holds this head");
                let places: Vec<usize> = scope[..scope.len() - 1].iter().map(place).collect();
                frame.net.add_dense_port(head_nodes[earlier], &sizes, &places);
                before[variable as usize].push(head_nodes[earlier] as usize);
            }
            for (node, scope) in separators.iter().filter(|_| true).filter(|(_, (a, b, _))| *a == index || *b == index).map(|(n, (_, _, s))| (*n, s)) {
                let places: Vec<usize> = scope.iter().map(|v| cluster.scope.iter().position(|o| o == v).unwrap()).collect();
                frame.net.add_dense_port(node, &sizes, &places);
            }
        }
        let mut order: Vec<usize> =
            self.order.iter().flat_map(|&v| before[v as usize].iter().copied().chain([v as usize])).collect();
        for region in self.stars.iter().map(|&region| &piece.regions[region]) {
            let Table::Robust { cost, cap } = region.table else { unreachable!("only robust regions are stars") };
            let first_port = frame.net.ports.len();
            order.push(frame.add_star(region, cost, cap) as usize);
            // Each spoke has a port at its member, and then one at the centre.
            let spokes = region.scope.iter().zip((first_port + 1..).step_by(2));
            terms.extend(spokes.map(|(&variable, head_port)| Term { variable, head_port, is_weak: false }));
        }
        (terms, order)
    }
}

impl Cluster {
    /// The sum of its regions' tables.
    fn table(&self, frame: &mut Frame<'_>, sizes: &[u32]) -> u32 {
        let mut sum = vec![0; entries(sizes.iter().copied()) as usize];
        for region in self.regions.iter().map(|&region| &frame.piece.regions[region]) {
            let table = frame.table(region);
            Projection::between(&self.scope, sizes, &region.scope).spread(&frame.net.tables[table as usize], &mut sum);
        }
        frame.add_table(sum)
    }
}
