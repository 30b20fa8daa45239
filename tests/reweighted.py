"""Marginals of a grid in ways that share nothing with the engine: exactly, and by the convex problem's own terms."""
import itertools

import numpy as np
from scipy.special import logsumexp, xlogy


def exact(grid, temperature):
    """log Z and the marginals, by forward-backward over whole columns. For grids of a few rows, or one."""
    height, width, labels = grid.scores.shape
    states = np.array(list(itertools.product(range(labels), repeat=height)))
    within = grid.scores[np.arange(height), :, states].sum(1, dtype=np.int64)
    within = (within - grid.penalty[states[:, :-1], states[:, 1:]] @ grid.down).T / temperature
    between = grid.penalty[states[:, None], states[None]]
    forward, backward = within.copy(), np.zeros_like(within)
    for x in range(1, width):
        forward[x] += logsumexp(forward[x - 1, :, None] - between @ grid.right[:, x - 1] / temperature, 0)
        backward[-x - 1] = logsumexp(backward[-x] + within[-x] - between @ grid.right[:, -x] / temperature, 1)
    columns = np.exp(forward + backward - logsumexp(forward + backward, 1, keepdims=True))
    return logsumexp(forward[-1]), np.einsum("xs,syl->yxl", columns, np.eye(labels)[states])


def reweighted(grid, temperature, row_share=0.5):
    """The greatest value of  mean score / T + sum of pixels' entropies - sum over edges of share x mutual information
    over beliefs that agree, and the pixels' beliefs there. Found by damped messages, all at once, edge by edge."""
    height, width, labels = grid.scores.shape
    pixel = np.arange(height * width).reshape(height, width)
    ends = np.array([np.r_[pixel[:, :-1].ravel(), pixel[:-1].ravel()], np.r_[pixel[:, 1:].ravel(), pixel[1:].ravel()]])
    shares = np.r_[[row_share] * grid.right.size, [1 - row_share] * grid.down.size]
    unary = grid.scores.reshape(-1, labels) / temperature
    pairs = -np.r_[grid.right.ravel(), grid.down.ravel()][:, None, None] * grid.penalty / temperature
    messages = np.zeros((*ends.shape, labels))
    for _ in range(20_000):
        total = unary.copy()
        np.add.at(total, ends, shares[:, None] * messages)
        first, second = total[ends] - messages
        joint = first[:, :, None] + pairs / shares[:, None, None] + second[:, None]
        beliefs = np.exp(total - logsumexp(total, 1, keepdims=True))
        edges = np.exp(joint - logsumexp(joint, (1, 2), keepdims=True))
        if abs([edges.sum(2), edges.sum(1)] - beliefs[ends]).max() < 1e-11:
            entropy = -xlogy(beliefs, beliefs).sum(1)
            information = entropy[ends].sum(0) + xlogy(edges, edges).sum((1, 2))
            value = (beliefs * unary).sum() + (edges * pairs).sum() + entropy.sum() - shares @ information
            return value, beliefs.reshape(grid.scores.shape)
        fresh = np.array([logsumexp(joint, 2) - first, logsumexp(joint, 1) - second])
        messages = (messages + fresh - fresh.max(2, keepdims=True)) / 2
    raise AssertionError("the yardstick has not converged")
