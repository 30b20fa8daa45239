/* Plain, unsplit TRW-S on a grid (Kolmogorov, PAMI 2006): the yardstick that the engine is held against.
 * It shares nothing with the engine. yardstick.py builds and calls it.
 *
 * It works in costs, the negatives of scores. Each edge holds one message: the last that was sent over it,
 * which is always the one addressed to the end that the current pass reaches next.
 */
#include <stdint.h>

enum { MOST_LABELS = 256 };

typedef struct {
    int64_t height, width, labels;
    const int16_t *scores, *right, *down;
    const float *penalty, *transposed; /* both NULL for Potts */
    float *right_messages, *down_messages; /* zero at the start; shaped like `right` and `down`, times labels */
} Grid;

/* An edge as one of its ends sees it. `table` is indexed [own label][other end's label]. */
typedef struct {
    float *message, strength;
    const float *table;
    int64_t other;
} Edge;

/* The edges from (y, x) to later pixels (step = 1) or to earlier ones (step = -1). Returns their number. */
static int edges(const Grid *g, int64_t y, int64_t x, int step, Edge found[2]) {
    const float *table = step > 0 ? g->penalty : g->transposed;
    int64_t pixel = y * g->width + x;
    int count = 0;
    if (0 <= x + step && x + step < g->width) {
        int64_t e = y * (g->width - 1) + x - (step < 0);
        found[count++] = (Edge){g->right_messages + e * g->labels, g->right[e], table, pixel + step};
    }
    if (0 <= y + step && y + step < g->height) {
        int64_t e = (y - (step < 0)) * g->width + x;
        found[count++] = (Edge){g->down_messages + e * g->labels, g->down[e], table, pixel + step * g->width};
    }
    return count;
}

static float least(const float *values, int n) {
    float low = values[0];
    for (int i = 1; i < n; i++) low = values[i] < low ? values[i] : low;
    return low;
}

static float subtract_least(float *values, int n) {
    float low = least(values, n);
    for (int i = 0; i < n; i++) values[i] -= low;
    return low;
}

static void add_messages(float *belief, const Edge *edge, int count, int n) {
    for (int e = 0; e < count; e++)
        for (int a = 0; a < n; a++) belief[a] += edge[e].message[a];
}

/* message[b] = min over a of share * belief[a] - message[a] + strength * table[a][b]. Returns the constant taken out. */
static double send(const Edge *edge, const float *belief, float share, int n) {
    float own[MOST_LABELS], *restrict message = edge->message, strength = edge->strength;
    for (int a = 0; a < n; a++) own[a] = share * belief[a] - message[a];
    double constant = subtract_least(own, n);
    if (!edge->table) {
        for (int b = 0; b < n; b++) message[b] = own[b] < strength ? own[b] : strength;
        return constant;
    }
    int best = 0;
    for (int a = 1; a < n; a++) best = own[a] < own[best] ? a : best;
    float highest = 0;
    for (int b = 0; b < n; b++) {
        message[b] = strength * edge->table[best * n + b];
        highest = message[b] > highest ? message[b] : highest;
    }
    for (int a = 0; a < n; a++) {
        if (own[a] >= highest) continue; /* penalties are at least 0, so this row lowers nothing */
        for (int b = 0; b < n; b++) {
            float through = own[a] + strength * edge->table[a * n + b];
            message[b] = through < message[b] ? through : message[b];
        }
    }
    return constant + subtract_least(message, n);
}

/* One pass, forward (step = 1) or back (step = -1). Returns an upper bound on every score. */
double trws_pass(const Grid *g, int step) {
    int n = g->labels;
    int64_t pixels = g->height * g->width;
    double least_cost = 0;
    for (int64_t i = 0; i < pixels; i++) {
        int64_t pixel = step > 0 ? i : pixels - 1 - i, y = pixel / g->width, x = pixel % g->width;
        Edge ahead[2], behind[2];
        int aheads = edges(g, y, x, step, ahead), behinds = edges(g, y, x, -step, behind);
        float belief[MOST_LABELS];
        for (int a = 0; a < n; a++) belief[a] = -g->scores[pixel * n + a];
        add_messages(belief, ahead, aheads, n);
        add_messages(belief, behind, behinds, n);
        least_cost += subtract_least(belief, n);
        for (int e = 0; e < aheads; e++)
            least_cost += send(&ahead[e], belief, 1.0f / (aheads > behinds ? aheads : behinds), n);
    }
    return -least_cost;
}

static float penalty(const Edge *edge, int own, int other, int n) {
    return edge->table ? edge->table[own * n + other] : own != other;
}

/* After a pass back: labels each pixel given the earlier pixels' labels and the later pixels' messages. Returns the score. */
int64_t trws_round(const Grid *g, uint8_t *labels) {
    int n = g->labels;
    int64_t score = 0;
    for (int64_t pixel = 0; pixel < g->height * g->width; pixel++) {
        int64_t y = pixel / g->width, x = pixel % g->width;
        Edge ahead[2], behind[2];
        int aheads = edges(g, y, x, 1, ahead), behinds = edges(g, y, x, -1, behind);
        float cost[MOST_LABELS];
        for (int a = 0; a < n; a++) cost[a] = -g->scores[pixel * n + a];
        add_messages(cost, ahead, aheads, n);
        for (int e = 0; e < behinds; e++) {
            int other = labels[behind[e].other];
            for (int a = 0; a < n; a++) cost[a] += behind[e].strength * penalty(&behind[e], a, other, n);
        }
        float low = least(cost, n);
        int best = 0;
        while (cost[best] != low) best++;
        labels[pixel] = best;
        score += g->scores[pixel * n + best];
        for (int e = 0; e < behinds; e++)
            score -= (int64_t)behind[e].strength * (int64_t)penalty(&behind[e], best, labels[behind[e].other], n);
    }
    return score;
}
