"""UAI models without Seamline: a reader, the score, the local polytope's LP, and made-up models of the competitions' kinds."""
import itertools
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import scipy.optimize
import scipy.sparse


@dataclass
class Model:
    sizes: list
    factors: list  # of (scope, table of potentials)

    @classmethod
    def read(cls, path):
        words = iter(Path(path).read_text().split()[1:])
        numbers = lambda kind: [kind(next(words)) for _ in range(int(next(words)))]
        sizes = numbers(int)
        scopes = [numbers(int) for _ in range(int(next(words)))]
        return cls(sizes, [(scope, np.reshape(numbers(float), [sizes[v] for v in scope])) for scope in scopes])

    def write(self, path):
        lines = [["MARKOV"], [len(self.sizes), *self.sizes], [len(self.factors)]]
        lines += [[len(scope), *scope] for scope, _ in self.factors]
        lines += [[table.size, *table.ravel().tolist()] for _, table in self.factors]
        Path(path).write_text("".join(" ".join(map(str, line)) + "\n" for line in lines))
        return path

    def variable(self, size):
        self.sizes.append(size)
        return len(self.sizes) - 1

    def add(self, scope, table):
        self.factors.append(([int(v) for v in scope], np.asarray(table, float)))

    def score(self, labels):
        with np.errstate(divide="ignore"):
            return float(sum(np.log(table[tuple(labels[v] for v in scope)]) for scope, table in self.factors))

    def lp_bound(self):
        """A column for each label and each allowed entry. Labels add up to 1, and entries to their labels."""
        starts = np.cumsum([0, *self.sizes])
        columns, scores, totals = starts[-1], [np.zeros(starts[-1])], [1] * len(self.sizes)
        cells = [(np.repeat(range(len(self.sizes)), self.sizes), np.arange(columns), 1)]
        for scope, table in self.factors:
            allowed = np.nonzero(table)
            scores.append(np.log(table[allowed]))
            for v, labels in zip(scope, allowed):
                cells.append((len(totals) + labels, columns + np.arange(len(labels)), 1))
                cells.append((len(totals) + np.arange(self.sizes[v]), np.arange(starts[v], starts[v + 1]), -1))
                totals += [0] * self.sizes[v]
            columns += len(allowed[0])
        row, column, value = map(np.concatenate, zip(*((r, c, np.full(len(r), x)) for r, c, x in cells)))
        return -scipy.optimize.linprog(-np.concatenate(scores), A_eq=scipy.sparse.csr_array((value, (row, column))), b_eq=totals).fun


def read_marginals(path):
    words = iter(word for word in Path(path).read_text().split() if word != "MAR")
    return [np.array([float(next(words)) for _ in range(int(next(words)))]) for _ in range(int(next(words)))]


def competition(folder):
    """For each model of a folder with reference.json, its words for a command line, and its proven answers."""
    models = json.loads((folder / "reference.json").read_text())
    evidence = lambda known: ("--evidence", folder / known["evidence_file"]) if "evidence_file" in known else ()
    return {name: ((folder / f"{name}.uai", *evidence(known)), known) for name, known in models.items()}


def lattice(side, unary, pair):
    model = Model([], [])
    for _ in range(side * side):
        table = np.exp(unary())
        model.add([model.variable(len(table))], table)
    for y, x in itertools.product(range(side), range(side - 1)):
        model.add([y * side + x, y * side + x + 1], np.exp(pair()))
        model.add([x * side + y, x * side + y + side], np.exp(pair()))
    return model


def ising(draw, side, weakest, strongest):
    spin = np.array([1, -1])
    return lattice(side, lambda: spin * draw.uniform(-1, 1), lambda: np.outer(spin, spin) * draw.uniform(weakest, strongest))


def potts(draw, side, labels):
    return lattice(side, lambda: -draw.uniform(0, 2, labels), lambda: draw.uniform(0.4, 1.2) * (np.eye(labels) - 1))


def colouring(draw, variables, edges):
    """Three colours, with a colouring planted."""
    model, planted = Model([3] * variables, []), draw.integers(0, 3, variables)
    for v in range(variables):
        model.add([v], np.exp(-draw.random(3)))
    for a, b in sorted({tuple(sorted(ends)) for ends in draw.integers(0, variables, (edges, 2)).tolist()}):
        if planted[a] != planted[b]:
            model.add([a, b], 1 - np.eye(3))
    return model


def tied_tree(draw, variables):
    """Every belief is flat, and only four labelings are best."""
    model = Model([4] * variables, [])
    for v in range(1, variables):
        model.add([v, draw.integers(max(0, v - 5), v)], 0.1 + np.eye(4)[draw.permutation(4)])
    return model


def star(draw, leaves):
    model = Model([5] * (leaves + 1), [])
    for v in range(1, leaves + 1):
        model.add([0, v], np.exp(draw.normal(size=(5, 5))))
    return model


def diagnosis(draw, diseases, findings):
    """Like Promedas: rare causes, and positive findings that are noisy ORs of many, written as chains."""
    model = Model([], [])
    for chance in 10 ** draw.uniform(-5, -1.5, diseases):
        model.add([model.variable(2)], [1 - chance, chance])
    for _ in range(findings):
        model.add([last := model.variable(2)], [0.999, 0.001])
        for disease in draw.choice(diseases, draw.integers(15, 60), replace=False):
            chance = draw.choice([0.02, 0.2, 0.5, 0.8])
            model.add([last, disease, last := model.variable(2)], [[[1, 0], [1 - chance, chance]], [[0, 1], [0, 1]]])
        model.add([last], [0, 1])
    return model


def pedigree(draw, people, loci, alleles):
    """Genetic linkage: each gene is one of a parent's two, neighbouring loci mostly choose alike, and genotypes lack phase."""
    model, founders, same, truth, choices = Model([], []), people // 3, np.eye(alleles), {}, {}
    parents = {p: draw.choice(range(max(0, p - 10), p), 2, replace=False) for p in range(founders, people)}
    inherits = np.stack(np.broadcast_arrays(same[:, None], same[None]), axis=2)
    for _ in range(loci):
        frequencies, flip, genes = draw.dirichlet([3] * alleles), draw.uniform(0.01, 0.2), []
        for person in range(people):
            genes.append([model.variable(alleles), model.variable(alleles)])
            for side, gene in enumerate(genes[person]):
                if person < founders:
                    model.add([gene], frequencies)
                    truth[gene] = draw.choice(alleles, p=frequencies)
                    continue
                before, choice, sources = choices.get((person, side)), model.variable(2), genes[parents[person][side]]
                choices[person, side] = choice
                truth[choice] = draw.integers(2) if before is None else truth[before] ^ int(draw.random() < flip)
                if before is not None:
                    model.add([before, choice], [[1 - flip, flip], [flip, 1 - flip]])
                model.add([*sources, choice, gene], inherits)
                truth[gene] = truth[sources[truth[choice]]]
            if person >= founders and draw.random() < 0.7:
                seen = np.outer(*(same[truth[gene]] for gene in genes[person]))
                model.add(genes[person], np.maximum(seen, seen.T))
    return model


MADE_UP = {
    "frustrated grid": lambda draw: ising(draw, 16, -10, 10),
    "attractive grid": lambda draw: ising(draw, 24, 0, 3),
    "Potts grid": lambda draw: potts(draw, 14, 8),
    "colouring": lambda draw: colouring(draw, 120, 380),
    "tied tree": lambda draw: tied_tree(draw, 600),
    "star": lambda draw: star(draw, 1000),
    "diagnosis": lambda draw: diagnosis(draw, 200, 8),
    "pedigree": lambda draw: pedigree(draw, 25, 5, 3),
}
