//! Learning rests on this: the beliefs that a round gives are the derivatives of its dual, converged or not.

mod graphs;

use graphs::Recipe;
use proptest::prelude::*;
use seamline_model::TileId;
use seamline_model::graph::{FORBIDDEN, Graph, Piece, Score, Table};
use seamline_region_graphs::{RegionBelief, Relaxed, Visit, relax};

/// 2^-10 of the model's unit.
const STEP: Score = 1 << 22;

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn beliefs_are_derivatives(recipe: Recipe, counts: bool) {
        let (_, graph) = Recipe { is_integer: false, forbids: false, counts, ..recipe }.make();
        let neighbours: Vec<Vec<TileId>> = graph.pieces().iter().map(|piece| graph.neighbours(piece.tile)).collect();
        let round = |piece: &Piece, last: &[Relaxed], sweeps| {
            let (own, neighbours) = (last.get(piece.tile.0 as usize), &neighbours[piece.tile.0 as usize]);
            let border = |other: &TileId| {
                let place = graph.neighbours(*other).binary_search(&piece.tile).unwrap();
                Some(last.get(other.0 as usize)?.borders[place].clone())
            };
            let inbox: Vec<_> = neighbours.iter().filter_map(border).collect();
            let (messages, borders) = own.map_or((&[][..], &[][..]), |own| (&own.messages[..], &own.borders[..]));
            relax(Visit { piece, neighbours, fraction_bits: 32, temperature: 2.0, sweeps, messages, borders, inbox: &inbox })
        };
        let mut last = Vec::new();
        for _ in 0..2 {
            last = graph.pieces().iter().map(|piece| round(piece, &last, 1)).collect();
        }

        let piece = &*graph.pieces()[0];
        let slope = |change: &dyn Fn(&mut Piece, Score)| {
            let [up, down] = [STEP, -STEP].map(|step| {
                let mut changed = piece.clone();
                change(&mut changed, step);
                round(&changed, &last, 0).dual.unwrap()
            });
            (up - down) * 512.0
        };
        let beliefs = round(piece, &last, 0);
        for (i, &belief) in beliefs.variables.iter().enumerate().filter(|&(i, _)| piece.scores[i] != FORBIDDEN) {
            prop_assert!((slope(&|piece, step| piece.scores[i] += step) - f64::from(belief)).abs() < 1e-4);
        }
        let owned = piece.regions.iter().enumerate().filter(|(_, region)| region.owner == piece.tile);
        for ((i, region), belief) in owned.zip(&beliefs.regions) {
            let with = |piece: &mut Piece, table| piece.regions[i].table = table;
            let pairs = match (region.table, belief) {
                (Table::Dense(table), RegionBelief::Entries(entries)) => {
                    let change = |piece: &mut Piece, step| {
                        let mut own = piece.tables[table as usize].clone();
                        own[0] += step;
                        let table = piece.add_table(own);
                        with(piece, table);
                    };
                    vec![(slope(&change), f64::from(entries[0]))]
                }
                (Table::Potts { cost }, &RegionBelief::Charges { cost: charges, .. }) if cost > STEP => {
                    vec![(slope(&|piece, step| with(piece, Table::Potts { cost: cost - step })), charges)]
                }
                // Where the cap is a whole number of costs the table has a kink.
                (Table::Robust { cost, cap }, &RegionBelief::Charges { cost: charges, cap: capped }) if (0..4).all(|n| (n * cost - cap).abs().min(cost) > 4 * STEP) => vec![
                    (slope(&|piece, step| with(piece, Table::Robust { cost: cost - step, cap })), charges),
                    (slope(&|piece, step| with(piece, Table::Robust { cost, cap: cap - step })), capped),
                ],
                _ => Vec::new(),
            };
            for (slope, belief) in pairs {
                prop_assert!((slope - belief).abs() < 1e-4, "{:?}: {slope} is not {belief}", region.table);
            }
        }
    }
}
