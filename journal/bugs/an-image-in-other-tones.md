# An image in other tones was labeled without a word

Weights that were learned on plain RGB labeled a negative with an accuracy of 0.01, and a washed-out scene with 0.23 instead of 0.59. The gate judged each place by itself, and each resembled something: dark land is like water, pale land like sand.

**Fix.** `learn::gate::tone` tries to undo the mistake: it inverts a sample of the image, or stretches it 2 to 8 times. If that makes the image as a whole clearly more like the annotated ground, it is refused, unless `--trust-input` is given.
A texture follows from the correction by a formula, so nothing is read twice, and the weights hold nothing new.

## What was tried
In NumPy, on 24 scenes of Dubai, under weights from other scenes of three or four places. Figures are the least, the median and the greatest, for places that the weights have seen.

| Statistic | Sound | Inverted | x 0.35 | Washed out |
|---|---|---|---|---|
| Median novelty | 0.5, 1.6, 2.3 | 1.7, 2.3, 3.3 | 1.0, 1.9, 2.8 | 1.5, 2.5, 4.5 |
| Novelty after inverting, over that before | 0.9, 1.3, 2.2 | 0.45, 0.8, 1.1 | | |
| The same for the colours' distance | 0.9, 1.3, 2.6 | 0.4, 0.8, 1.1 | | |
| Novelty after stretching, over that before | 1.5, 2.5, 5.5 | | 0.25, 0.8, 1.6 | 0.15, 0.6, 1.0 |

No one of them separates the cases, so the rule takes the product of the two ratios. On Landsat's five bands any would do: the ratios are about 0.1 for wrong tones, and above 3 for sound ones.
I expected a dark image to lie far from the annotated colours. It lies *closer* than a sound one, since all distances shrink with it, and a fixed threshold caught only 54 of 96 images at a fifth of their brightness. So the threshold of a flat image grows with the stretch, as a likelihood's Jacobian would have it, which caught 82.
Crops of 128 pixels in unseen places were taken for negatives in one case of seven, so an image with fewer than 48 windows needs far more evidence.

The engine refuses these scenes of Dubai. Weights from one place alone also refuse some sound scenes of other places.

| learned on | place | as it is | x 0.7 | light haze | inverted | x 0.35 | x 0.2 | washed out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| several | seen | 0 of 60 | 0 of 60 | 0 of 60 | 47 of 60 | 58 of 60 | 59 of 60 | 59 of 60 |
| several | unseen | 0 of 12 | 0 of 12 | 0 of 12 | 0 of 12 | 10 of 12 | 10 of 12 | 7 of 12 |
| one place | seen | 0 of 12 | 0 of 12 | 0 of 12 | 11 of 12 | 12 of 12 | 12 of 12 | 12 of 12 |
| one place | unseen | 5 of 36 | 11 of 36 | 5 of 36 | 2 of 36 | 21 of 36 | 29 of 36 | 17 of 36 |

## What has no fix
- **The same bytes can be sound.** Where sand is (200, 180, 150) and water (55, 75, 105), the negative of one scene is another scene, with the opposite map. Whatever refuses the one refuses the other. `test_a_negative_that_is_also_a_sound_scene_is_taken` learns from both, and gets both right. Likewise a dark image of dunes can be, byte for byte, a sea bed that was annotated.
- **Ground that is unfamiliar in any tones.** If the negative of an unseen place is no nearer to the annotated ground than the place itself, the weights hold nothing that says which of the two is the real one: a world in which the other is real gives the same weights and the same bytes. Such ground is reported as unfamiliar, and its confidence is low.
- **Weights of 0.3.0 and earlier** have only each band's mean and deviation, by which a dark image is a lake. They must go on giving their maps.

Any threshold lies somewhere on the way from the clear cases to those. This one is set so that no whole scene of a seen place was refused.

**Tests.** `test_plain_weights_refuse_known_ground_in_other_tones` and `test_plain_weights_take_a_desert_a_sea_and_another_place`. `benches/wrong_tones.py` counts the refusals.
