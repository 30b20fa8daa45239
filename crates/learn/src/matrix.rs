//! The linear algebra that learning needs, with every operation in a fixed order.

use fearless_simd::{SimdBase, f32x16};
use seamline_model::simd::Simd;
use seamline_model::{Isa, vectorised};

/// The rows of the right factor and of a product are padded to a multiple of this.
pub const LANES: usize = 16;
/// The rows of a product that are made at once. Their sums just fit the registers of AVX2.
const ROWS: usize = 6;

/// A length with its padding.
pub fn padded(length: usize) -> usize {
    length.next_multiple_of(LANES)
}

/// A matrix whose entry `(i, k)` is `values[i * steps.0 + k * steps.1]`.
#[derive(Clone, Copy)]
pub struct Strided<'a> {
    pub values: &'a [f32],
    pub steps: (usize, usize),
}

/// Sets `product = left x right`, where the last two have rows of `width`, a multiple of [`LANES`].
///
/// Each entry is summed in the order of `k`, with no fused operation, so the instruction set changes no bit.
pub fn multiply(isa: Isa, left: Strided<'_>, right: &[f32], width: usize, product: &mut [f32]) {
    vectorised!(isa, S => match S::PLAIN {
        true => plain(left, right, width, product),
        false => blocked::<S>(left, right, width, product),
    })
}

fn plain(left: Strided<'_>, right: &[f32], width: usize, product: &mut [f32]) {
    for (at, entry) in product.iter_mut().enumerate() {
        let factor = |k: usize| left.values[at / width * left.steps.0 + k * left.steps.1];
        *entry = right.chunks_exact(width).enumerate().fold(0.0, |sum, (k, row)| sum + factor(k) * row[at % width]);
    }
}

#[inline(always)]
fn blocked<S: Simd>(left: Strided<'_>, right: &[f32], width: usize, product: &mut [f32]) {
    let (rows, inner, vectors) = (product.len() / width, right.len() / width, width / LANES);
    if rows == 0 || inner == 0 {
        return product.fill(0.0);
    }
    assert!(width.is_multiple_of(LANES));
    let right = right.as_chunks::<LANES>().0;
    let product = product.as_chunks_mut::<LANES>().0;
    // The left factor's rows are packed side by side, so that the inner loop has no index to work out or to check.
    let mut packed = vec![[0.0; ROWS]; inner];
    for (first, product) in (0..rows).step_by(ROWS).zip(product.chunks_mut(ROWS * vectors)) {
        for (k, factors) in packed.iter_mut().enumerate() {
            for (row, factor) in (first..rows).zip(factors) {
                *factor = left.values[row * left.steps.0 + k * left.steps.1];
            }
        }
        for vector in 0..vectors {
            let mut sums = [f32x16::splat(S::proof(), 0.0); ROWS];
            for (factors, row) in packed.iter().zip(right.chunks_exact(vectors)) {
                let lanes = f32x16::load_array_ref(S::proof(), &row[vector]);
                for (sum, &factor) in sums.iter_mut().zip(factors) {
                    *sum += lanes * factor;
                }
            }
            for (i, sum) in sums.into_iter().enumerate() {
                if let Some(lanes) = product.get_mut(i * vectors + vector) {
                    sum.store_array(lanes);
                }
            }
        }
    }
}

/// The dot product, summed from the first entry to the last.
pub fn dot(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Adds `factor` times `vector` to `sum`.
pub fn add_scaled(sum: &mut [f64], factor: f64, vector: &[f64]) {
    sum.iter_mut().zip(vector).for_each(|(sum, entry)| *sum += factor * entry);
}

/// A vector in double precision.
pub fn wide(vector: &[f32]) -> Vec<f64> {
    vector.iter().map(|&entry| entry.into()).collect()
}

/// A vector in single precision.
pub fn narrow(vector: &[f64]) -> Vec<f32> {
    vector.iter().map(|&entry| entry as f32).collect()
}

/// The lower triangular factor of a positive definite matrix.
pub struct Cholesky(Vec<Vec<f64>>);

impl Cholesky {
    /// Factors `matrix + ridge * I`, where the matrix is a covariance.
    pub fn new(matrix: &[Vec<f64>], ridge: f64) -> Cholesky {
        let mut factor: Vec<Vec<f64>> = Vec::new();
        for (i, given) in matrix.iter().enumerate() {
            let mut row = Vec::with_capacity(i + 1);
            for (j, earlier) in factor.iter().enumerate() {
                row.push((given[j] - dot(&row, earlier)) / earlier[j]);
            }
            row.push((given[i] + ridge - dot(&row, &row)).max(ridge).sqrt());
            factor.push(row);
        }
        Cholesky(factor)
    }

    /// Divides a vector by the matrix.
    pub fn solve(&self, vector: &[f64]) -> Vec<f64> {
        let mut quotient = Vec::with_capacity(vector.len());
        for (i, row) in self.0.iter().enumerate() {
            quotient.push((vector[i] - dot(&quotient, row)) / row[i]);
        }
        for (i, row) in self.0.iter().enumerate().rev() {
            quotient[i] /= row[i];
            let entry = quotient[i];
            add_scaled(&mut quotient[..i], -entry, row);
        }
        quotient
    }
}

/// The eigenvalues of a symmetric matrix, greatest first, each with its unit vector. By cyclic Jacobi rotations.
pub fn eigen(mut matrix: Vec<Vec<f64>>) -> Vec<(f64, Vec<f64>)> {
    let size = matrix.len();
    let mut vectors: Vec<Vec<f64>> = (0..size).map(|i| (0..size).map(|j| f64::from(i == j)).collect()).collect();
    let negligible = 1e-12 * (0..size).map(|i| matrix[i][i].abs()).fold(0.0, f64::max);
    for _ in 0..30 {
        let mut is_diagonal = true;
        for (p, q) in (0..size).flat_map(|p| (p + 1..size).map(move |q| (p, q))) {
            if matrix[p][q].abs() <= negligible {
                continue;
            }
            is_diagonal = false;
            let cotangent = (matrix[q][q] - matrix[p][p]) / (2.0 * matrix[p][q]);
            let tangent = cotangent.signum() / (cotangent.abs() + (cotangent * cotangent + 1.0).sqrt());
            let cosine = 1.0 / (tangent * tangent + 1.0).sqrt();
            let rotate = |a: f64, b: f64| (cosine * (a - tangent * b), cosine * (tangent * a + b));
            for rows in [&mut matrix, &mut vectors] {
                let [first, second] = rows.get_disjoint_mut([p, q]).expect("p is less than q");
                first.iter_mut().zip(second).for_each(|(a, b)| (*a, *b) = rotate(*a, *b));
            }
            matrix.iter_mut().for_each(|row| (row[p], row[q]) = rotate(row[p], row[q]));
        }
        if is_diagonal {
            break;
        }
    }
    let mut pairs: Vec<_> = vectors.into_iter().enumerate().map(|(i, vector)| (matrix[i][i], vector)).collect();
    pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
    pairs
}

/// Scores less their mean, which give the same labels.
pub fn centred(mut scores: Vec<f64>) -> Vec<f64> {
    let mean = scores.iter().sum::<f64>() / scores.len() as f64;
    scores.iter_mut().for_each(|score| *score -= mean);
    scores
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(count: usize) -> Vec<f32> {
        (0..count).map(|i| (i * i * 7919 % 1009) as f32 / 313.0 - 1.5).collect()
    }

    #[test]
    fn every_instruction_set_multiplies_to_the_same_bits() {
        for (rows, inner, width) in [(1, 1, 16), (7, 33, 48), (13, 0, 16), (12, 5, 32)] {
            let (left, right) = (numbers(rows * inner), numbers(inner * width));
            for steps in [(inner, 1), (1, rows)] {
                let products = Isa::available().into_iter().map(|isa| {
                    let mut product = vec![f32::NAN; rows * width];
                    multiply(isa, Strided { values: &left, steps }, &right, width, &mut product);
                    product.into_iter().map(f32::to_bits).collect::<Vec<_>>()
                });
                assert!(products.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]));
            }
        }
    }

    #[test]
    fn eigenvectors_keep_their_direction() {
        let values = numbers(100);
        let matrix: Vec<Vec<f64>> = (0..9).map(|i| (0..9).map(|j| values[i * j + i + j].into()).collect()).collect();
        for (value, vector) in eigen(matrix.clone()) {
            assert!((dot(&vector, &vector) - 1.0).abs() < 1e-9);
            assert!(matrix.iter().zip(&vector).all(|(row, entry)| (dot(row, &vector) - value * entry).abs() < 1e-9));
        }
    }
}
