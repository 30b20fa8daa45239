# The promise checks
<!-- Many bugs at once -->

`make promises` holds a cluster under load and faults against the list of promises, `tools/promise_check/PROMISES.md`.
[The guarantees](../docs/guarantees.md#how-they-are-checked) say how it works. Somebody who did not write the code runs it on new seeds, and
adds a row here for every run, whatever it shows. The first line of a run's `verdict.txt` has the counts. Each breach is a bug. The runs since 954b8f19 are on [a page of their own](checking-updates-and-rules.md).

## The runs

| Commit | Seed | Nodes | Kinds of fault | Seconds | Faults | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|---|---|
| 80336a2 | Twelve runs | 3 to 7 | All 54 of that time | 8,400 | 331 | 19,762 | 470,507 | H2, H6, H7, H9 and A4. The end of the list has the result for each promise |
| 80336a2 | 807597 | 7 | 23 kinds out of `voters`, `uploads`, `crashes`, `cuts`, `disks` and `harder_disks` | 557 | 23 | 2,730 | 49,042 | H6: 24 streams |
| 80336a2 | 461011 | 5 | 15 kinds out of `minority`, `slow`, `machines` and `power` | 571 | 15 | 2,820 | 45,037 | H2: five jobs stood still for 42 s under `hung_disk`, with no reason. H6: six streams |
| 80336a2 | 439777 | 5 | `outages`, `operators` | 288 | 6 | 1,156 | 21,944 | H5: two jobs gave no reason while their output hung. H6: five streams |
| 80336a2 | 261612 | 5 | `hung_input` | 83 | 1 | 271 | 6,265 | H5: all jobs stood still for 38 s, with no reason |
| 80336a2 | 970942 to 970945 | 5, 7 | `make promises FAULT_SECONDS=20`: `holders_restart`, `firewall`, `poison`, `power_cut_twice` | 249 | 4 | 959 | 15,014 | None |
| 80336a2 | 662313 | 5 | The control: `power_cut_of_all`, `--without-fsync` | 99 | 1 | 333 | 5,195 | `nothing_is_recomputed` 124 times, as it must be. H6: three streams |
| e40afa5 | 958267 | 7 | `voters`, `uploads`, `crashes`, `cuts` | 817 | 26 | 1,324 | 36,523 | Six silent streams (load). H21: 2,337 exits |
| e40afa5 | 958268 | 5 | 12 kinds out of `minority`, `slow`, `outages` and `hung_disk_and_power_cut` | 811 | 12 | 1,445 | 32,987 | H22: one job seemed to stand still. One silent stream (load). H21: 3,001 exits |
| e40afa5 | 958269 | 7 | 16 kinds out of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 820 | 18 | 1,634 | 39,164 | Two pauses until `cluster recover`, the cost of A3 and A4. Six silent streams (load). H21: 2,636 exits |
| e40afa5 | 958270 | 5 | The three kinds of power cut | 782 | 41 | 1,223 | 24,190 | H20: two streams. One more silent stream (load). H21: 2,304 exits |
| 258e3d7 | 694611 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 713 | 29 | 1,609 | 47,162 | One silent stream |
| 258e3d7 | 694612 | 5 | 14 kinds out of `minority`, `slow`, `outages` and `hung_disk_and_power_cut` | 744 | 14 | 2,508 | 52,118 | H23: three jobs |
| 258e3d7 | 694613 | 7 | All 16 of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 742 | 20 | 2,420 | 55,529 | One pause until `cluster recover`, the cost of A3 and A4. Four silent streams |
| 258e3d7 | 694614 | 5 | The three kinds of power cut | 710 | 54 | 1,545 | 33,694 | Two silent streams |
| 258e3d7 | 977117 | 5 | `half_frozen`, `packet_loss`, `thin_link` | 299 | 8 | 1,089 | 21,246 | None |
| 258e3d7 | 636656 | 7 | `quorum_gone_for_good`, `needless_recovery`, `poison`, `hung_output`, `clock_jump` | 345 | 8 | 1,053 | 27,127 | H23: one job |
| 726e734 | 84497 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 815 | 28 | 1,919 | 58,513 | H35: three streams |
| 726e734 | 112395 | 7 | All 16 of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 802 | 21 | 2,433 | 61,042 | H36: two pauses. H35: seven streams |
| 726e734 | 443713 | 7 | Six kinds out of `storage` and `authority` | 419 | 6 | 1,381 | 38,773 | H37: one job, 128 exits. H38: eight submissions. H13: five jobs. H35: three streams. Five jobs that the recorder left, see below |
| 726e734 | 768247 | 5 | 15 kinds out of `minority`, `slow`, `outages`, `hung_disk_and_power_cut` and `store_out_of_reach` | 797 | 15 | 1,737 | 52,953 | H39: four jobs. H13: one job. H35: 21 streams |
| 726e734 | 206271 | 7 | `authority`, `power_cut_with_the_outputs`, `troubled_store`, `kill`, `partition` | 809 | 18 | 1,967 | 67,427 | H37: 101 sights of jobs that had failed, 37 exits. H35: 17 streams. One `full_etcd` of two did not fill it in time |
| 726e734 | 644550 | 5 | `greed` | 245 | 3 | 671 | 16,964 | None |
| ae21630 | 359373 | 5 | 14 kinds out of `power`, `voters`, `uploads`, `crashes` and `troubled_store` | 768 | 29 | 1,395 | 45,485 | H35: 50 streams |
| ae21630 | 974640 | 7 | All nine of `storage`, `authority` and `greed` | 855 | 14 | 2,393 | 73,188 | H38: 11 submissions. H13: one job. H35: seven streams |
| 4a9c8fc | 688831 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 710 | 28 | 1,323 | 50,375 | None |
| 4a9c8fc | 145866 | 7 | `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good`, `poison`, `full_room`, `full_etcd` | 752 | 18 | 1,782 | 60,531 | H23: three jobs |
| 45f25e63 | 470017 | 5 | Nine kinds out of `storage`, `outages`, `minority`, `slow` and `lost_quorum` | 606 | 11 | 874 | 37,571 | H40: two jobs. H41: one stream |
| a8be6d37 | 908057 | 7 | 11 kinds out of `authority`, `harder_disks`, `disks`, `quorum_gone_for_good` and power cuts | 762 | 12 | 1,552 | 54,307 | H42: two answers. H36: one pause. H41: two streams. One job without a reason at the end of a recovery, which looks like H23 |
| a8be6d37 | 245339 | 5 | Nine kinds out of `storage`, `greed`, `minority`, `holders_die` and `power_cut_twice` | 818 | 11 | 1,561 | 53,314 | H40: two jobs. H38, not yet fixed: two submissions |
| 1ed84653 | 384959 | 5 | `hung_input`, `failing_input`, `kill`, `freeze_just_over`, `power_cut_of_all` | 402 | 8 | 607 | 24,995 | H43: ten jobs |
| af8eeeb8 | 384959 | 5 | `hung_input`, `hung_output_of_one`, `recovery_beside_a_quorum`: the faults behind H40, H42 and H43, after their fixes | 311 | 4 | 1,318 | 24,490 | None |
| 0acdb7e4 | 803677 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 775 | 26 | 1,237 | 38,988 | None |
| 0acdb7e4 | 803678 | 5 | 14 kinds out of `minority`, `slow`, `outages` and `hung_disk_and_power_cut` | 805 | 14 | 1,473 | 35,943 | None |
| 0acdb7e4 | 803679 | 7 | All 16 of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 852 | 18 | 1,756 | 47,497 | H36: two pauses. One job without a reason at the end of a recovery, a false alarm |
| 0acdb7e4 | 803680 | 7 | All nine of `storage`, `authority` and `greed` | 811 | 13 | 1,902 | 45,211 | None |
| 0acdb7e4 | 803681 | 5 | The three kinds of power cut | 784 | 41 | 1,176 | 29,488 | H60: one stream |
| b6061fe2 | 900011 | 7 | 24 kinds out of `voters`, `uploads`, `crashes` and `cuts` | 901 | 24 | 1,473 | 43,938 | None |
| b6061fe2 | 900012 | 5 | 14 kinds out of `minority`, `slow`, `outages` and `hung_disk_and_power_cut` | 937 | 14 | 1,788 | 40,875 | None |
| b6061fe2 | 900013 | 7 | 14 kinds out of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 898 | 16 | 1,644 | 43,454 | H36: one pause |
| b6061fe2 | 900014 | 7 | All nine of `storage`, `authority` and `greed` | 932 | 13 | 2,069 | 45,894 | H75, in the check: 99 refusals |
| b6061fe2 | 900015 | 5 | The three kinds of power cut | 863 | 38 | 1,204 | 29,731 | H74, in the check: two streams |
| b6061fe2 | 356993 | 7 | `merges` | 402 | 3 | 819 | 34,016 | H70: 509 answers. A19: one job |
| f9432928 | 6907 | 7 | `merges` | 872 | 6 | 1,711 | 79,531 | None |
| f9432928 | 91323 | 5 | `troubled_merge`, `swapped_disks`, `rolling_power_cut`, `empty_disk` | 794 | 9 | 1,527 | 58,545 | None |
| f9432928 | 937002 | 5 | `quorum_gone_for_good`, `needless_recovery`, `power_cut_twice` | 638 | 10 | 805 | 35,201 | H73, in the check: three jobs |
| f9432928 | 822045 | 5 | `unreadable_files` | 457 | 7 | 509 | 29,883 | H62: twice, jobs that were publishing gave their reason a few seconds late |
| 6eabb09b with 0caafa38 | 822045 | 5 | `unreadable_files`: the same seed, after H62's fix | 428 | 6 | 487 | 27,738 | None |
| 6eabb09b with 0caafa38 | 290733 | 7 | `recovery_beside_a_quorum`, `troubled_merge` | 408 | 2 | 979 | 37,957 | None |
| 6eabb09b with 0caafa38 | 197967 | 7 | `greed`, `quorum_gone_for_good` | 357 | 4 | 582 | 24,721 | None |
| 23772af8 | 823880 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 931 | 29 | 1,541 | 50,570 | H76: one answer |
| 23772af8 | 823881 | 5 | 14 kinds out of `minority`, `slow` and `outages` | 943 | 14 | 2,038 | 49,351 | H77: one sight of a job |
| 23772af8 | 823882 | 7 | All 16 of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 956 | 19 | 1,987 | 53,660 | H36: one pause |
| 23772af8 | 823883 | 7 | Seven kinds out of `storage` and `authority` | 1,055 | 14 | 2,749 | 68,979 | H78: 109 exits. A19: 40 sights and one stream |
| 23772af8 | 823884 | 5 | The three kinds of power cut | 882 | 43 | 1,512 | 37,396 | None |
| 23772af8 | 823885 | 7 | `merges`, `greed` | 1,019 | 7 | 2,570 | 68,046 | A19: 75 sights and two streams |
| d0e64602 | 169765 | 7 | 18 kinds out of `voters`, `uploads`, `crashes` and `cuts` | 919 | 18 | 684 | 22,574 | None |
| d0e64602 | 169766 | 5 | 12 kinds out of `minority`, `slow` and `outages` | 987 | 12 | 850 | 21,780 | None |
| d0e64602 | 169767 | 7 | 13 kinds out of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 1,024 | 14 | 827 | 24,579 | H36: one pause |
| d0e64602 | 169768 | 7 | All seven of `storage` and `authority` | 1,290 | 9 | 1,181 | 32,567 | In the check, H88: two jobs, and H89: one fault that did not strike |
| d0e64602 | 169769 | 5 | The three kinds of power cut | 920 | 24 | 682 | 17,435 | H86, in the check: two streams |
| d0e64602 | 169770 | 7 | All five of `merges` and `greed` | 1,468 | 5 | 1,536 | 42,968 | H77, and then H87: two jobs |
| d0e64602 | 734792 | 7 | The ten kinds of crash, cut and damage that those six had not drawn | 677 | 19 | 852 | 37,934 | None |
| d0e64602 | 874226 | 5 | The other four: `hung_disk`, `hung_disk_and_power_cut`, `hung_input`, `half_frozen` | 665 | 12 | 762 | 33,523 | None |
| d0e64602 | 651819 | 7 | `recovery_beside_a_quorum`, `troubled_merge`, after H89's correction | 429 | 2 | 866 | 35,961 | None |
| d0e64602 | 893488 | 5 | `quorum_gone_for_good`, `amnesia`, `old_disk`, `rolling_power_cut` | 467 | 8 | 723 | 26,622 | None |
| e2307ebf | 717908 | 7 | All 25 of `voters`, `uploads`, `crashes` and `cuts` | 816 | 27 | 928 | 50,071 | None |
| e2307ebf | 717909 | 5 | 15 kinds out of `minority`, `slow`, `outages` and `hung_disk_and_power_cut` | 846 | 15 | 1,079 | 44,934 | [H99](bugs/H99-a-first-line-behind-a-backlog.md): two late first lines after a thaw |
| e2307ebf | 717910 | 7 | All 16 of `disks`, `harder_disks`, `machines`, `operators`, `quorum_gone_for_good` and `poison` | 849 | 18 | 1,103 | 55,160 | H36: two pauses |
| e2307ebf | 717911 | 7 | All seven of `storage` and `authority` | 924 | 14 | 1,465 | 66,806 | A19: 100 sights and three streams. H98: one late reason |
| e2307ebf | 717912 | 5 | The three kinds of power cut | 782 | 40 | 795 | 36,083 | None |
| e2307ebf | 717913 | 7 | All five of `merges` and `greed` | 922 | 7 | 1,412 | 69,802 | A19: 61 sights and two streams |
| e2307ebf | 717921 | 7 | Ten kinds out of `voters`, `uploads`, `crashes` and `cuts` | 855 | 28 | 1,092 | 56,161 | None |
| e2307ebf | 717922 | 5 | `dead_disk`, `long_absence`, `half_frozen`, `long_cut`, `unreadable_files`, `thin_link` | 840 | 14 | 1,098 | 46,226 | None |
| e2307ebf | 717923 | 7 | `quorum_gone_for_good`, `clock_jump`, `troubled_drain`, `blackout_with_an_old_disk`, `amnesia`, `empty_disk` | 819 | 15 | 983 | 49,260 | H36, without a power cut: one pause |
| 674c6d0e | 454261 | 7 | Out of `voters`, `uploads`, `crashes` and `cuts` | 849 | 28 | 961 | 50,893 | None |
| 674c6d0e | 454262 | 5 | Out of `minority`, `slow` and `outages` | 875 | 15 | 1,169 | 47,467 | None |
| 674c6d0e | 454263 | 7 | Out of `disks`, `harder_disks`, `machines` and `operators` | 869 | 13 | 997 | 54,402 | H36: three pauses |
| 674c6d0e | 454264 | 7 | `storage` and `authority` | 877 | 11 | 1,385 | 60,690 | A publishing job's reason came 5 s late after a change of leader, which looks like H98 |
| 674c6d0e | 454265 | 5 | Power cuts | 820 | 38 | 816 | 39,787 | None |
| 674c6d0e | 454266 | 7 | `merges` and `greed` | 911 | 7 | 1,508 | 63,166 | A19: one job |
| 674c6d0e | 771201 | 7 | Among others, disk outages, empty disks, clock jumps and needless recoveries | 961 | 18 | 1,346 | 62,589 | H110: a `fetch` gave up after 65 s |
| 674c6d0e | 771202 | 3 | Power cuts and `voters` | 918 | 38 | 897 | 37,539 | Three silences of over a second |
| 674c6d0e | 771203 | 4 | Power cuts and `voters` | 916 | 39 | 956 | 42,082 | One such silence. The two of these four that were looked at are H99 |
| 674c6d0e | 771204 | 7 | `uploads`, `operators`, `poison` and `crashes` | 935 | 29 | 1,390 | 64,405 | None |
| 2888f2ca | 800817 | 7 | 20 kinds out of `voters`, `uploads`, `crashes` and `cuts` | 760 | 20 | 682 | 37,479 | None |
| 2888f2ca | 800818 | 5 | 12 kinds out of `minority`, `slow` and `outages` | 830 | 12 | 765 | 41,057 | None |
| 2888f2ca | 800819 | 7 | 11 kinds out of `disks`, `harder_disks`, `machines` and `operators` | 815 | 11 | 864 | 40,743 | H36: one pause |
| 2888f2ca | 800820 | 7 | All seven of `storage` and `authority` | 831 | 10 | 1,021 | 46,690 | A19: 42 sights and two streams of one job |
| 2888f2ca | 800821 | 5 | The three kinds of power cut | 761 | 28 | 612 | 30,362 | None |
| 2888f2ca | 800822 | 7 | Four kinds out of `merges` and `greed` | 854 | 4 | 1,025 | 48,002 | None |
| 2888f2ca | 667132 | 7 | `troubled_drain`, `retire`, `disk_outage`, `unreadable_files`, `empty_disk`, `old_disk` | 803 | 13 | 717 | 40,888 | None |
| 2888f2ca | 573162 | 7 | Eight kinds that the others had not drawn | 798 | 16 | 882 | 41,402 | None |
| 38deda38 | 112016 | 7 | The control: `turnover` | 371 | 2 | 747 | 25,745 | Four checks, as they must |
| Before d0e8c75d | 711840 | 5 | Four kinds of `storage`, with `missing_mount` | 250 | 6 | 590 | 19,513 | None |
| Before a7e86f0f | 964447 | 7 | `turnover` | 258 | 2 | 485 | 17,273 | One in each kind. That build had no privacy yet |
| Before 69412dca | 754941 | 7 | `recovery_beside_a_quorum`, `quorum_gone_for_good` | 307 | 2 | 488 | 24,181 | One cancelled job |
| Before 69412dca | 167741 | 7 | `troubled_merge`, `swapped_disks`, `old_and_empty`, `slow_return` | 540 | 5 | 1,071 | 41,853 | Four jobs went back. H36 |
| Before 227dc82f | 39061 | 5 | The upgrade from 0.2.0, `power_cut_of_all`, `empty_disk` | 121 | 2 | 245 | 7,031 | None |
| Before 227dc82f | 112748 | 5 | The upgrade from 0.3.0, `quorum_gone_for_good`, `empty_disk` | 170 | 2 | 280 | 10,254 | None |
| Before 049f8599 | 69251 | 7 | `troubled_merge`, `recovery_beside_a_quorum`, `slow_return` | 448 | 3 | 1,178 | 44,568 | None |
| dd28e962 | 964185 | 7 | 11 kinds out of `voters`, `uploads`, `crashes` and `cuts` | 395 | 11 | 469 | 25,769 | None |
| dd28e962 | 498152 | 7 | Seven kinds out of `disks`, `harder_disks` and `quorum_gone_for_good` | 389 | 7 | 484 | 25,710 | None |
| dd28e962 | 913456 | 5 | The upgrade from 0.3.0, `storage`, `hung_output` | 393 | 7 | 679 | 26,323 | Three old weights files. One misjudgement |
| dd28e962 | 365344 | 7 | `turnover`, `recovery_beside_a_quorum` | 407 | 3 | 680 | 30,609 | A19: one job |
| dd28e962 | 317499 | 5 | The three kinds of power cut | 256 | 17 | 313 | 13,291 | One temporary file |
| dd28e962 | 163988 | 7 | `greed`, `operators`, `poison`, `hung_disk`, `unreadable_files` | 379 | 7 | 901 | 34,109 | None |
| 404eb4b2 | 188433 | 7 | `silent_deaths` | 206 | 2 | 348 | 11,948 | None |
| 404eb4b2 | 300872 | 5 | The upgrade from 0.3.0, `missing_mount`, `power_cut_with_the_outputs` | 161 | 2 | 296 | 10,142 | One temporary file |
| 404eb4b2 | 738128 | 7 | `troubled_merge` | 231 | 1 | 488 | 20,814 | A19: one job |
| 55253636 | 199377 | 7 | The upgrade from 0.3.0, and 15 kinds of crash, cut, damage and recovery | 732 | 17 | 2,646 | 73,219 | None |
| 55253636 | 233279 | 7 | Ten kinds out of `storage`, `turnover` and power cuts | 952 | 14 | 4,101 | 89,443 | `nothing_is_lost`: the last audit ran out of time for 1,764 jobs |
| 818fae5e | 449585 | 3, 4 workers, a store | `notice_to_workers`, `leader_lost_with_workers` | 103 | 2 | 401 | 9,216 | None |
| 818fae5e | 179406 | 5 | `missing_mount`, `failing_input` | 169 | 2 | 624 | 14,930 | None |
| 94cf3e88 | 733388 | 5, a store | `store_outage`, `recovery_beside_a_quorum`, `majority_goes_back` | 281 | 3 | 477 | 17,069 | None |
| 94cf3e88 | 980557 | 3, 4 workers, a store | All nine of `workers` and `fleet` | 328 | 9 | 773 | 25,386 | The control: workers still held copies, and 90 events said `recomputed` |
| 09dcfd3a | 741448 | 3, 4 workers | `workers`, `fleet`, `kill`, `power_cut_of_one`, `empty_disk` | 359 | 12 | 662 | 26,552 | None |
| 09dcfd3a | 144253 | 3, 4 workers, a store | Four kinds out of `workers`, `fleet` and `store` | 625 | 4 | | | Stopped without a verdict: the check's own proxy had choked |
| 09dcfd3a | 318226 | 3, 4 workers, a store | Ten kinds out of `workers`, `fleet`, `store` and `troubled_store` | 395 | 10 | 495 | 24,972 | None |
| aad3a44d | 835321 | 3, 4 workers, a store | `long_absence` | 106 | 1 | 120 | 6,728 | All jobs stood still while one core node was away |
| 5ffea62a | 895137 | 7 | Nine kinds out of `disks`, `harder_disks`, `turnover`, `operators` and `full_disk` | 554 | 9 | 681 | 32,362 | None |
| 5ffea62a | 761430 | 5 | The upgrade from 0.3.0, `power`, `voters`, four kinds of `storage`, `long_dead_links` | 526 | 12 | 506 | 27,871 | None |
| 5ffea62a | 739694 | 3, 4 workers | `workers`, `fleet`, `kill`, `partition`, `power_cut_of_one`, `empty_disk` | 503 | 17 | 592 | 30,329 | None |
| 5ffea62a | 471316 | 5, 4 workers, a store | `partition`, `quorum_gone_for_good`, `amnesia`, `old_and_empty`, `worker_turnover`, `leader_cut_off_with_workers` | 502 | 6 | 257 | 25,105 | One job without a reason after a recovery. No job was forgotten |
| 5ffea62a | 516153 | 7 | `cut_after_a_death`, `flapping`, `recovery_beside_a_quorum`, `troubled_merge` | 572 | 4 | 689 | 40,619 | One planned `forget` was never confirmed |
| 4e39f9e1 | 890303 | 3, 4 workers, a store | Seven kinds out of `fleet`, `store`, `storage`, `long_absence` and `poison` | 504 | 7 | 319 | 23,226 | Two uploads were never taken. The standstill of seed 835321, not yet mended |
| d3445f00 | 231868 | 7 | Nine kinds out of `uploads`, `disks`, `harder_disks`, `turnover`, `operators`, `poison` and `full_disk` | 418 | 9 | 517 | 23,375 | **`silent_deaths` cost the quorum** |
| d3445f00 | 437223 | 5 | The upgrade from 0.3.0, four kinds of `storage`, `hung_input`, two kinds of power cut | 398 | 7 | 516 | 23,524 | None |
| d3445f00 | 969811 | 3, 4 workers | `workers`, `fleet`, `kill`, `partition`, `power_cut_of_one`, `empty_disk` | 414 | 13 | 578 | 25,182 | None |
| d3445f00 | 427292 | 3, 4 workers, a store | `fleet`, `majority_goes_back`, `every_core_disk_loses_its_rounds`, `long_absence`, `troubled_store` | 397 | 7 | 300 | 18,792 | None |
| d3445f00 | 97289 | 5, a store | `amnesia`, `majority_goes_back`, `quorum_gone_for_good`, `recovery_beside_a_quorum` | 517 | 4 | 354 | 25,686 | **Six checks, all around one merge** |

## The runs on the way to 0.6.0

Each was one cluster on a fresh seed, beside builds and the whole suite, at a load of 100 to 470. None was repeated. [Another page](testing-the-fixes-from-outside.md) has the tests of single commands.

| Commit | Seed | Nodes | Kinds of fault | Seconds | Faults | Jobs | Requests | Breaches |
|---|---|---|---|---|---|---|---|---|
| 773848d8 | 3246979 | 7 | `swapped_disks`, `recovery_beside_a_quorum`, `troubled_merge` | 803 | 3 | 656 | 42,919 | None |
| 2b2cd067 | 2724839 | 3, 4 workers, a store | Eight kinds out of `workers`, `fleet`, `store`, `troubled_store` and `kill` | 343 | 8 | 468 | 22,731 | None |
| 2b2cd067 | 2106354 | 5, 4 workers, a store | `missing_mount`, `hung_output_of_one`, `power_cut_with_the_outputs`, `store_outage`, `troubled_store`, `leader_lost_with_workers` | 494 | 7 | 554 | 27,698 | **`good_requests_are_served`, 12,242 times**, through the check's own fault |
| 87b68db4 | 874382 | 7, 4 workers, a store | None of them in the store itself | 220 | 5 | 567 | 17,462 | None |

The runs of 2b2cd067 had the code of that commit from just before it was rebased. The sums of large Zarrs and the one form of scores came later, and are first in the run of 87b68db4.

All the breaches of the third run are refusals of one model, `learn-chunks-883885-9-16-4-17`. The check had drawn a graph in which only one class is annotated, and 0.5.0 refuses it too. A client repeated that command for the rest of the run, so the load was not the usual one.
The check now draws again when a graph to learn from has only one class. It reads that from the graph's files and does not ask `learn`, so a wrong refusal would still show.

### With shards that leave memory

The usual jobs are too small to be evicted. `--worker-memory 128MiB` shrinks the workers, and adds a client that labels the survey in 18,419 tiles of 8 pixels. The verdict counts how often a node began to reload a job's shards. These runs had three core nodes, four such workers and a store, and drew their faults from `workers`, `fleet`, `store`, `troubled_store`, `kill` and `empty_disk`. None was repeated.

| Commit | Seed | Seconds | Faults | Jobs | Requests | Reloads | Breaches |
|---|---|---|---|---|---|---|---|
| 528c13e8, with a draft of the tree of proofs | 138320 | 413 | 9 | 572 | 22,334 | 167 | **[T703](bugs/T703-a-full-worker-and-the-room-for-records.md): 42 submissions, two rivals, two updates and a survey were refused.** One job seemed lost, through the check's own fault |
| 528c13e8, with a draft of the planner of reads | 908379 | 437 | 10 | 642 | 28,566 | 150 | **T703: 40 submissions and three updates were refused** |
| bd01ad25 | 617173 | 434 | 10 | 1,021 | 35,662 | 274 | **Four submissions, two surveys and two updates were refused** in the last minute, when the records had reached 30.3 MiB |

The job that seemed lost had been submitted twice at once. The first request got T703's refusal, so its client left, and did not see that the second was confirmed. The job ended 11 s later, but nobody asked for it. The client now follows whichever is confirmed.

No run showed a wrong bit or lost anything. The third run's refusals all name the same 30.3 MiB, so they look like [the documented room](../docs/cluster.md#the-room-for-records) of a node of 128 MiB, and not like T703. A longer run needs larger workers, or clients that forget more. That run came before the fix of [T701](bugs/T701-an-edit-between-the-probes.md), which changes only learning.

`nodes_keep_to_their_memory` still holds the small workers only to the core nodes' 1 GiB.

## The runs at 5c4912d3

These are the ten usual runs, four at a time, and three old seeds. They shared 32 cores with builds, at a load of 100 to 330. None showed a wrong bit or lost anything. The old seeds' lists of faults were rebuilt from the table above, so their timetables may differ from the first ones.

| Seed | Run | Seconds | Faults | Jobs | Breaches |
|---|---|---|---|---|---|
| 81008 | `crashes` | 797 | 23 | 971 | None |
| 81009 | `minorities` | 808 | 14 | 1,014 | None |
| 81010 | `disks` | 159 | 5 | | The check itself crashed |
| 81010 | `disks`, with the check mended | 842 | 20 | 1,345 | None |
| 81011 | `storage` | 911 | 10 | 1,025 | **One publication stood still for 41 s** |
| 81012 | `power` | 841 | 36 | 966 | None |
| 81013 | `merges` | 975 | 6 | 1,102 | **Three silences of over a second** |
| 81014 | `turnover` | 946 | 10 | 1,000 | **One result was out of reach for 80 s** |
| 81015 | `workers` | 799 | 25 | 1,111 | None |
| 81016 | `store` | 818 | 14 | 850 | Kept versions at three outputs |
| 81017 | `fence` | 927 | 10 | 516 | Two jobs without a reason |
| 233279 | `storage`, `turnover`, two power cuts | 878 | 12 | 1,254 | None |
| 317499 | The three power cuts | 308 | 17 | 306 | None |
| 300872 | The upgrade from 0.3.0, and two kinds of `storage` | 202 | 3 | 305 | None |
| 81018 | `strains`, while they were being written | 458 | 5 | 523 | The disks were not filled, and no read failed |
| 81019 | Two of `strains`, `poison`, `long_cut` | 420 | 5 | 824 | The disks were not filled |
| 81020 | `mostly_full_disks`, on a later build with one account of room | 269 | 1 | 368 | Nine jobs waited for over 30 s |

| Seed | Cause | Outcome |
|---|---|---|
| 81010 | The sample that pins a file met the poison, so the job was rightly refused | The check now submits it again, and arms the poison afterwards |
| 81011 | The publisher lost the store, and gave way after 16 s. Its successor then waited 20 s more, probably for a piece that it had dealt to that node. The job gave its reason, and was published | **Open: promise 47,** by the check's 30 s |
| 81013 | The two that were looked at were first lines, after 1.01 and 1.04 s | Not explained. The load was about 150 |
| 81014 | A job of low priority and 64 shards was rewound after 20 s, and took 62 s to be made again while a node restarted every 8 s. Its first run had taken 21 s | **Open,** as a breach of time. The limit stays |
| 81016 | In this seed two maps that do not converge keep following one that does. That one is then kept for good, as documented | The check was wrong, and now counts such versions from the record |
| 81017 | The cluster recovered by itself, and the jobs went on a few seconds later. Only an operator's recovery restarted the check's clock | The check was wrong, as in seed 471316. It now takes a job's `recovered` event too |
| 81020 | The one that was looked at was queued for room, and said so. 21 new jobs ended in the fault's last 20 s | This new fault now demands that new jobs end, and allows a queue |

The group `strains` is new: 100 ms between the members of etcd, a small node that joins, disks that are 72% full of uploads, and disks that take writes and fail reads. Uploads cannot fill a small disk that far, so they come first, and the disks shrink afterwards.
The checks of shares and revocations already excuse no node that is cut off. In seed 81009, 23 of their requests went to such nodes during `long_cut`.
The simulator's seeds had unequal nodes, but no distant etcd. Those from 128,000,000,000 on have one.

## The checks of the fleet and the new solver

These runs shared 32 cores with builds, at a load of 60 to 330. So a run had about a third of the usual jobs, and not every kind of fault was drawn. None was repeated. No run showed a wrong bit, or lost anything for good.

| Seed | Breach | Cause | Outcome |
|---|---|---|---|
| 980557 | Saved rounds were made again after workers had gone | That build had roles, but not yet the new layer of objects | It shows that the new check can fail. It has held in every run since |
| 835321 | With a store, 13 jobs stood still for 42 s | Three core nodes were still demanded for three replicas, though the store holds those. A fleet with three would have stopped whenever its leader died | Mended in 30dad8f9: a majority is enough |
| 471316 | A job had no reason in the last 3 s of a standstill of 33 s | The cluster had recovered by itself and said `resumed`, and publishing then took 4.4 s at a load of 300. The check restarts its clock for an operator's recovery, and not for that kind | Probably the check's fault. It was left as it is |
| 471316, 516153 | `every_stop_was_tried` | The first run had too few jobs to forget any. In the second, the quorum was asked to forget jobs that had not ended yet | Those runs show less than they should. No promise was broken |
| 890303 | Two clients never got a job | Every uploaded grid of more than twelve tiles failed. An estimate had begun to sample small jobs, and an upload's pieces are not there yet | Mended in 96eaf2d2. The check had passed 3,300 such exits as a client that gives up, and now counts any that comes within 10 s |
| 231868 | Four voters fell silent, 5 s apart, and no job ended until they were back | The first was removed. The second died as a learner was being added, whose etcd then exited. It was still a member when the third died, which left two of four. The load was about 140 | **Open: promises 48 and 111.** Why it was not removed in time is not known. The cluster said why it waited, came back by itself and lost nothing |
| 97289 | As the sides of a recovery met, six confirmed jobs got 404 for up to 5 s, and two clients exited. Two revoked tokens worked, one for 12 s. A cancelled job showed round 199 after 222, and its twin with 222 came only after the first audit | The recovery and the work apart took 73 s, and used up the 15 s that the timetable leaves for the merge. So clients reached the recovered side while it knew nothing of what the other had confirmed after the cut | **Open: promises 4, 22, 28 and 73.** All six jobs were fetched in the end. The arbiter stopped the old side before the new one confirmed anything, but the new one does not wait for commits that the store shows it to lack |
| 97289 | One job had no reason for a moment, and the quorum confirmed no cancel | The old side said `resumed` just as the arbiter stopped it. With a store it can cancel nothing afterwards | The first is open, and small. The second is the check's: its plans expect two sides that confirm |

### What the check gained

- **Promises 127 to 135,** with twelve kinds of fault in `fleet.py`, and three more usual runs. The older faults strike only the core nodes, so during a partition the workers hear both sides.
- **A 422 is repeated only if the node that gave it was harmed then, and it names the harmed folder.** The verdict excuses by the same function. Before, any refusal was repeated while any node was harmed.
- **A real S3 server.** Of those that can be installed, SeaweedFS 4.18 heeds every condition, but its conditional writes stalled for 18 s and more in both of two trials. MinIO starts in 0.6 s, and each of 200 races of eight writers had one winner.
  Unlike S3, it ignores the conditions of copies and deletions, and takes `If-Match` for a missing key. The cluster relies on none of those.
- **A relay that parses nothing.** I had put the tests' proxy before the store. It opens two connections for each request, and under a cluster that saves there, fewer than 40 jobs ended in ten minutes.

### What was tried beside it

The exact fuzzers reach only chains and tiny grids, which never meet a wide kernel, a tree of tiles, or most seams. `tests/test_random_scenes.py` holds larger ones against rival labelings, scored in float64, and against other threads, shards, memory, instruction sets and layouts.

| Attempt | Result |
|---|---|
| 470 such scenes with the new kernel, and over 2,000 fresh cases of the older fuzzers | No false bound, and no differing bit |
| 16 rasters with holes, each as GeoTIFF, Zarr in four orders and encodings, a VRT and a glob. On disk and in a store, whole and in windows, alone, on a cluster and uploaded | One digest each |
| A chunk or a shard appears, goes or is replaced in a store after submission | Noticed, ten times of ten |
| Packs, pages and results in the cluster's store are deleted, flipped, cut short or swapped, and the leader or all nodes are killed | The right answer in 12 jobs of 12, and in each later fetch |
| Two clusters share a store and a key, and one forgets its job | The other's result stays |
| 20 maps with different empty areas replace each other at OUT, as Zarr and VRT with their confidence, on disk and in two stores | Each was read back rightly |
| Bits flip in the scratch file, to which tiles' planes are spilled | **The job failed, and blamed its input.** Spills had no checksum, and have one since 7f242098 |

### A review of the changed tests

Somebody who wrote none of them has read each change since dbc47c72, up to d3445f00. Most are as strict as before, or stricter. These are not quite.

- **`check_learning_reports` is looser.** If the best round is 64, 129 and so on, it is compared only with such rounds, also in a job whose tiles take no turns. Reports should say which objectives are of samples.
- **The job that outgrows its disk** got 4 to 6 MiB more, since admission's estimate had grown. It must still pause.
- **The simulator's referee** asks the product how many machines a job needs, and so cannot find that figure wrong. The recorded check has its own.
- **The audit of a long job** samples 3 tiles where it took 24, and only a unit test replays a directive.

## The breaches at 55253636

The two runs were side by side, and neither was repeated. No answer or map was wrong, and no round or end went back. Neither had power cuts alone, so `nothing_is_recomputed` was not checked.

**Seed 233279 failed.** It has [since passed](#the-runs-at-5c4912d3). After the faults, the check has 120 s to follow and fetch every job that is kept. Of 3,458 jobs it did not follow 1,736, and could not fetch 28 more.

- **Nothing shows a loss.** At the end all seven nodes listed all 3,458 as confirmed and ended, and none ever got 404 or 410. But the audit never got 380 of the results, so the record does not prove that they were kept.
- **The time went into 931 fetches that had no answer in 6 s,** with every machine up. `constant_turnover` had twice taken every copy of some shards, and a result is made again only when it is asked for. All 375 that were made again in those minutes matched their digests. The slowest fetch that succeeded took 28 s, with its retries.
- **Results that no fault had touched waited too.** Of the 678 jobs with such a fetch, 93 were submitted after the last loss of rounds. They [queued behind the fetches of lost results](work-follows-the-tiles.md#fetches-that-waited-for-nothing), which is fixed.

So it counts as the system's breach, of time, and the check's limit stays. The earlier runs with `turnover` had at most 747 jobs.

### A review of the check's changes since 38deda38

Somebody who wrote none of them has read them. No promise was reworded or removed.

- **Promise 120 without `store_out_of_reach`: accepted.** That fault hangs an input too, and a leader that cannot read one hands over, as at 38deda38. In seed 233279 the leader logged a hung input, and handed over 6 s later.
  But no fault now checks that promise for an output in a store. One that hangs only the requests under `maps/` would.
- **Repeating an errand's 422 while storage fails somewhere: too wide.** It also repeats the rightful refusal of another user's OUT. In seed 233279 that held up the client that races two jobs for 63 s of a `missing_mount` of 69 s.
  It hides no breach in a record, but promise 116 then meets little of that fault, or of `failing_input`. Only the 422 of a harmed node should be repeated.
- **The timing of reasons, publishing as progress, private lists, and twins: accepted.** They correct false alarms, or follow announced breaks.
- **Leftovers: stricter on the whole.** But any second folder of pieces passes for the kept version.

## The breaches on the way to 0.4.0

These runs shared 32 cores with builds, at a load of 90 to 230. *Before* means a build of a branch from some minutes before that commit. No run showed a wrong label or bound, or lost a result.

| Seed | Breach | Cause | Outcome |
|---|---|---|---|
| 112016 | No quorum after silent deaths; a result out of reach during turnover; no privacy | The control: 0.3.0 has those faults | The three new checks can fail |
| 964447 | No quorum after silent deaths | When etcd's leader fell silent, its successor began the 3 s only after the election | Mended in eb50b51d |
| 964447 | A job waited 32 s during turnover | It waited for copies to come back, though their nodes were back without them | Mended in eb50b51d |
| 754941 | A cancelled job was behind the other side's cancel | An announced break | The check now demands a twin with all of those rounds |
| 167741 | Four running jobs went back by 1 to 4 rounds after a merge | They were computed again, and said `recovered_at` | Since 782136d0 they take the other side's rounds. The check was not loosened |
| 167741 | A pause until `cluster recover` | H36 | [Mended](recovering-without-an-emptied-voter.md) for four or five voters |
| 913456 | Weights of 0.3.0's jobs were fetched with other bytes | Two new keys were written as `null` | Mended in 7e39064c |
| 913456 | The leader moved while the store was out of its reach | The check was wrong: an *input* there hung too | That kind of fault no longer counts for promise 120 |
| 365344, 738128 | A job was cancelled, and later `done` | A19: each side of a recovery had ended it. The cancelled end is its twin | **Open,** as a limit of the fault model. The check still reports it, but no longer the twin itself |
| 317499, 300872 | A temporary file stayed in an output's log | A writer died while it made a record | Mended in 8d4f2a96, after these runs |

`missing_mount` was never run against 0.3.0, so it has not been shown to catch that release's bug.

## The breaches at 2888f2ca

These are 108 minutes of record, with 114 faults of 65 of the 71 kinds and 6,568 jobs, beside the test suite and at a load of up to 340. The only breaches were of A19 and H36, which are open.
Only A104's fix came after it. Three more runs had that (seeds 453994, 365543 and 127006; 23 minutes, 21 faults, 4,746 jobs), with a change for F78 that was then undone. Two of their jobs showed A19, and nothing else was breached.

## The breaches at 674c6d0e

These are 149 minutes of record, with 236 faults of all 71 kinds and 11,425 jobs, at a load of 130 to 250 on 32 cores. No confirmed job, round or result was lost, and no answer or map was wrong.
An earlier check of the same engine (seeds 743310, 84832 and 926366; 26 minutes, 28 faults, 5,529 jobs) had seven silent streams, which its checker put down to pauses of the whole machine.

**The record missed what three testers found in the same hour.** They read the core, the clients and the operator's tools, and tried what looked likeliest on real processes. They showed 27 faults, several of which lost confirmed data or gave a wrong answer without any fault:
among them [R80](bugs/R80-an-upload-and-a-node-without-room.md), [F78](bugs/F78-a-command-that-waited-before-its-claim.md), [K60](bugs/K60-a-folder-that-was-replaced.md) and [N59](bugs/N59-forked-workers-shared-scratch-files.md). The check's nodes are all alike, keep their settings, and have no clients in Python.
Other testers then found more, many of them in the fixes. So a clean record is no proof that few bugs are left.

## The breaches at e2307ebf

These are 127 minutes of record, with 178 faults of all 71 kinds, 9,955 jobs and 474,503 requests, beside the full test suite and at a load of up to 400 on 32 cores.
No confirmed job, round or result was lost, no answer or map was wrong, no round went back, and no power cut made anything be recomputed. No breach was the check's own.

- **[A19](bugs/A19-two-sides-of-a-recovery.md):** three jobs were cancelled on the quorum's side of a recovery, and were done after the merge.
- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the cluster stayed paused after `old_and_empty`, and after a blackout in which a voter got a copy from before it voted. It named the machine and the command. `cluster recover` took 17 and 32 s, and lost nothing.
- **H36 needs no power cut of the whole cluster.** Under `amnesia`, three voters of five were killed and one of them lost its disk. The other two had been frozen for 6 s, but never stopped.
  With all seven machines back, the cluster stayed paused for the minute that it was given. That follows from [the same rule](bugs/A3-A4-every-voters-log.md). `cluster recover` took 15 s, and lost nothing.
- **Two late first lines, which are new,** break promise 30. Of the 40,633 streams that the tap timed, two waited 1.36 and 1.25 s for their first line. They were asked for 0.35 and 0.02 s after their node was thawed from a freeze of 42 s.
  The node was answering over a hundred other connections meanwhile, and both streams then went on. The likely cause is that this backlog delays a request before the 0.5 s of [H60](bugs/H60-a-late-line-from-a-new-leader.md) begin to count, or delays their timer.
- **[H98](bugs/H98-tiles-that-put-off-a-reason.md), which is new:** one late reason breaks promise 17. A partition took the leader and every copy of two shards of a job, which the next leader rewound. The job was `running` without a reason until 33 s after the cut, where 30 s are allowed.
  So its 24 s were counted from 9 s after the cut, in spite of [H77's fix](bugs/H77-a-new-leader-counts-afresh.md). The likely cause is that `Job::note_standstill` took tiles of the unfinished round for progress, which no client was shown.

## The breaches at d0e64602

The first eight runs are 132 minutes of record, with 113 faults of all 71 kinds, 7,374 jobs and 233,360 requests, beside the full test suite and at a load of up to 320 on 32 cores.
No confirmed job, round or result was lost, no answer or map was wrong, no round went back, and no power cut made anything be recomputed. No stream that the tap timed was silent for a second. H78 did not show again under `failing_input`.

- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the cluster stayed paused after `old_and_empty`, and named the machine and the command. `cluster recover` took 20 s, and lost nothing.
- **[H77](bugs/H77-a-new-leader-counts-afresh.md):** a partition took every copy of some shards of two jobs, and 20 s later the lead changed. The new leader counted afresh, so they had no reason after 30 s.
- **[H87](bugs/H87-a-rewound-job-gives-no-reason.md), which is new:** that leader then rewound both jobs, and they had no reason while they caught up either. Both bugs have since been fixed.
- **[H86, H88 and H89](bugs/H86-H88-H89-three-faults-of-the-check.md)** were the check's own. With its correction, the record of H86 shows no breach.

## The breaches at 23772af8

These are 96 minutes of record, with 126 faults, 12,397 jobs and 328,002 requests, beside the full test suite and at a load of up to 200 on 32 cores. `hung_disk_and_power_cut` was not drawn.
No confirmed job, round or result was lost, no answer or map was wrong, no round went back, and no power cut made anything be recomputed. None of the 46,470 streams that the tap timed was silent for a second.

- **[A19](bugs/A19-two-sides-of-a-recovery.md):** in two runs, at least three jobs were cancelled on one side of a recovery and finished on the other, and so were done after the merge. That breaks promise 26, as it did at b6061fe2.
- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the cluster stayed paused after `old_and_empty`, and named the machine and the command.
- **[H76](bugs/H76-a-repeated-forget-after-a-cut.md), which is new:** a repeated `DELETE` got 200 as a partition ended.
- **[H77](bugs/H77-a-new-leader-counts-afresh.md), which is new:** under a new leader, a job that was resumed in vain had no reason for 83 ms.
- **[H78](bugs/H78-one-node-refused-for-all.md), which H61's fix caused:** under `failing_input`, uploads could not replace their maps. It has since been fixed.

## The breaches at b6061fe2 and f9432928

These are 128 minutes of record, with 140 faults, 13,549 jobs and 441,068 requests, at a load of 100 to 230 on 32 cores. The first five runs had the check as it was, and the others have [what is new in it](#what-changed-in-the-check).
No data was lost, no answer or map was wrong, and no round went back. In nine merges no cancel, forget or result of either side was lost.

- **[H70](bugs/H70-H71-forgetting-twice.md):** an operator's repeated `DELETE` got 200. It is fixed in f9432928.
- **[A19](bugs/A19-two-sides-of-a-recovery.md):** the quorum cancelled a job at round 25 while the hidden side finished it, so after the merge it was done. That breaks promise 26, and cannot be helped: [either side's end may have been seen](bugs/A22-cancelled-on-one-side.md).
- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the cluster stayed paused after `old_and_empty`. `cluster recover` took 19 s, and lost nothing.
- **[H62](bugs/H62-a-reason-that-began-again.md):** while no node could read its files, the leader was restarted. The next one counted its 20 s afresh, so a job that was publishing gave its reason after 34 s.
- **[H73](bugs/H73-a-false-alarm-after-a-recovery.md), and [H74 and H75](bugs/H74-H75-two-more-false-alarms.md),** were the check's own. With its corrections, the records of H73 and H74 show no breach of those promises.

## The breaches at 0acdb7e4

These are 67 minutes of record, with 112 faults, 7,544 jobs and 197,127 requests, beside the full test suite and at a load of up to 250 on 32 cores.
No data was lost, no answer or map was wrong, no round went back, and no power cut made anything be recomputed. H40, H42 and H43 did not show again, though the faults behind them struck.

- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the cluster stayed paused after `slow_return` and after `old_and_empty`. The nodes named the machine and the command. `cluster recover` took 15 and 18 s, and lost nothing.
- **[H60](bugs/H60-a-late-line-from-a-new-leader.md), which is new:** one first line of 28,995 took 1.014 s. No later line was late.
- **A false alarm,** for the third time. Under `quorum_gone_for_good`, a job that was publishing gave its reason from the 11th second until a leader took it up again, 48 s after the fault.
  It then had no reason for 1.5 s, and in that time its map was written. The check counts a standstill until the job's end is seen, less 2 s, and `cluster recover` had not yet returned. [H23](bugs/H23-resumed-in-vain.md) describes the same case.

## The breaches from ae21630 to 1ed84653

No data was lost, no answer or map was wrong, and no round went back. H37 and H38 did not show again once they were fixed. Since H35's fix three first lines of 30,117 have been late, by at most 0.14 s, and no later line has.
That is [H41](bugs/H41-no-margin-for-the-first-line.md). [H40](bugs/H40-pieces-for-a-node-that-hangs.md), [H42](bugs/H42-a-job-denied-during-a-merge.md) and [H43](bugs/H43-a-worker-that-keeps-its-work.md) were new too, and all four have since been fixed. H23 is the false alarm that is described under 258e3d7.

## The breaches at 726e734

These are 65 minutes of record with 91 faults, at a load of up to 230 on 32 cores. The first two runs had the check as it was, and the others have [what is new in it](#what-changed-in-the-check). No data was lost, no answer or map was wrong, and no round went back.

- **[H35](bugs/H35-two-looks-at-one-token.md):** a stream's first line took up to 1.6 s.
- **[H36](bugs/H36-a-pause-with-every-machine-back.md):** the pause until `cluster recover`, which earlier runs counted as the cost of A3 and A4. It breaks promises 10 and 50, so it now has an ID and a test.
- **[H37](bugs/H37-a-map-published-by-both-sides.md):** after a recovery beside a quorum, both sides published one job. Jobs of the quorum's failed for that, and one of them was `done` after the merge.
- **[H38](bugs/H38-an-error-taken-for-a-file.md):** a node whose input gave errors called right submissions invalid.
- **[H39](bugs/H39-a-slow-way-out-of-a-hung-input.md)** and **H13:** jobs stood still for over 30 s, with a reason, while an input or an output hung for the leader alone.
- **In the check itself,** a client sent one submission to two nodes, took one's 422 for the answer, and never followed the job that the other had made. It now asks again. And etcd is now filled through all its voters at once.

### The silent streams

At 258e3d7 seven streams were silent for 1.5 to 2 s, and nobody could say whose delay that was. The recorder is one Python process with a hundred threads, and times a line when it gets round to reading it.
So `tap.py` now takes the kernel's stamp of each packet between a client and a node, and counts only the time in which the client was waiting for the node. A canary, which only sleeps, notes when the machine stalls.
This is stricter than before: the limit is 1.0 s and not 1.5 s, and neither a pause of the recorder nor a pending cancel excuses anything.

The tap timed 21,195 streams at 726e734. **None was silent for a second between two lines,** and the canary overslept once. So the load does not silence a node. 41 streams waited 1.0 to 1.61 s for their first line, which is H35: its two waits make 1.6 s.
The old seven cannot be timed again. Those whose first line was late may have been H35, and the rest were most likely the recorder's.

## The breaches at 258e3d7

These are 59 minutes of record, with 133 faults of every kind, beside the full test suite and at a load of 50 to 95 on 32 cores.
No data was lost, no answer was wrong, nothing went back, and no power cut made anything be recomputed. Every job ended.

- **One pause** followed `old_and_empty`, and lasted until `cluster recover`, which took 16 s and lost nothing. The nodes named the machine and the command.
  That still breaks promises 10 and 50 as they were frozen, and is [the cost of A3 and A4](bugs/A3-A4-every-voters-log.md).
- **Seven streams** of 39,071 were silent for 1.5 to 2.0 s. Five fell into the same 25 s in two clusters, and two into the final audit of a third. Each time, requests to the other nodes were slow too.
  In five the recorder read the first line 0.4 to 0.9 s after the headers, though a node sends them together, so that much was probably the recorder's own delay. None ended with the `waiting` of a node that knows that it is late.
  That points to the load, but does not prove it: **promise 30 still needs a run on a quiet machine.** H20 did not show again, since no headers came late from one node alone.
- **H23: four jobs gave no reason just after they had resumed.** `no_job_stands_still_in_silence` counts its 30 s from the last deed or the last progress, and not from a `resumed`. Until then all four had given their reason.
  - Under `disk_outage`, one full disk took a write again, probably because jobs had been forgotten. The leader resumed the jobs, and paused them 55 ms later with the reason. Three were reported.
  - Under `quorum_gone_for_good`, a job went on publishing 4 s before `cluster recover` returned, and was done 5 s later. The check dates a deed by its end.

  Promise 16 allows 30 s to tell of a pause, so neither was taken for a fault of the engine at the time. [The first has since been fixed](bugs/H23-resumed-in-vain.md). The check stays as it is: if `resumed` restarted its clock, it would pass a job that resumes for ever and never moves.

`quorum_gone_for_good` struck three times, and `cluster recover` took 14 to 21 s. The poison struck four times. All four users published their uploads in every run. No node held more than 266 MiB with its children, of 1,024.

## The breaches at e40afa5

No data was lost, no answer was wrong, nothing went back, and no power cut made anything be recomputed. The machine had a load of 100 to 150 on 32 cores.
The last two minutes of each record are idle, because of H21.

- **H20, in the engine.** On a node that had started 4 to 5 s before, a stream's first line came after 1.5 and 1.6 s, while probes took at most 0.4 s. Promise 30 says 1 s.
  For a token that it does not know yet, `Registry::user` waits for the leader twice, 750 ms each time, and that is before the stream can say `waiting`. Both waits need one deadline.
- **14 more streams** of 21,666 were silent for 1.5 to 2.3 s. Load is the likely cause, but that is not proven. Twelve fell into the same 30 s in three separate clusters, in which the median `GET /v1/node`, which asks nobody, took ten times as long as before.
  In 13 the silence ended with an event of the job's, and not with the `waiting` that a node sends after 750 ms. A run on a quiet machine must settle it.
- **H21, in the check.** `publish_an_upload` has several users publish to one OUT. Since S15 the second is rightly refused, and that client then asked again until the end, when it was killed.
  That is every breach of `good_requests_are_served`. So these runs hardly tried uploads that publish a confidence. Each user needs an OUT of their own.
- **H22, in the check.** Under `long_dead_links` a job was followed only at a node that was cut off from the leader, and which said so for 30 s. The job itself ended after 8 s.
  `a_minority_costs_only_time` takes such a node's word that a job has not moved. The program leaves such a node, but the recorder does not.
- **Two pauses** followed `old_and_empty` and `slow_return`, in which all machines stop and a voter loses its disk. That breaks promises 10 and 50 as they were frozen, and is [the cost of A3 and A4](bugs/A3-A4-every-voters-log.md).
  Nodes and streams named the machine and `cluster recover`. That took 15 to 16 s, and lost no job, round or revocation.

The poison struck three times, and failed its job with the tile named. The hung input struck too. `quorum_gone_for_good` did not: the leader, whom it takes first, was no voter, so a quorum lived.
`nodes_keep_to_their_memory` then read only the node's own process, and so missed the child that runs the tiles.

## The checks on separate machines

Shortly before release 0.2.0, seven separate machines went through **233 faults in 27 minutes, and no promise was broken**. They served 34 clients and 6,106 jobs, of which 1,577 had maps to publish.
The rehearsal had found two breaches, both mended, and two later fixes were checked on one machine only. [The journal](the-independent-check-again.md) has the counts, and what was not covered.

A day earlier, a cluster of seven separate machines went through **261 faults in an hour, and no promise was broken**. It served 30 clients and 7,672 jobs, and was
recovered three times from the loss of its quorum. A later repeat of 43 faults broke none either. [The journal](the-independent-check-of-one-authority.md) has the counts, and what was not covered.

Before that, on release 0.1.0, ten clusters of 3 to 23 separate machines went through **304 faults, and no promise was broken**. They ran side by side for 30 minutes,
and gave 91 minutes of record: 377,348 requests, 495,527 events and 7,662 jobs, of which 6,965 ran to their end. Each had 30 clients or more, and was recorded and
checked with [the usual commands](../docs/guarantees.md#how-they-are-checked). An eleventh ran without `fsync`, and failed the check at its first power cuts, as it must.

| Faults that struck | |
|---|---|
| Kills of one, two or all machines, or of etcd alone; retirements; all votes taken away | 30 |
| Freezes just under the timeout, just over it, and long | 8, 8, 8 |
| Power cuts that drop unsynced writes, of one machine and of all | 17, 53 |
| Two-way partitions: at once, flapping, or a machine at a time. In at least 21 the leader was on the small side | 42 |
| One-way partitions, in 11 with the leader on the small side; single dead links | 15, 7 |
| Loss, mostly with delay; slow disks; full disks | 15, 6, 9 |
| Flipped bits in a node's files, and in etcd's | 10, 10 |
| Empty and old disks, 17 of them under a member of etcd; the same while those who know better are down | 19, 18 |
| Clocks set by an hour to a year | 8 |
| A second fault during recovery from the first. Many of the power cuts were that too | 10 |
| Only two machines left for 40 s, which a client was told within 14 s; machines that die in turn, and the last three at once | 4, 7 |

Three days of such checks made twelve findings, three of which took back something that a client had been told. All twelve are mended. None was a wrong bit,
a trespass or a token shown. [The journal](the-independent-check.md) has each run and each finding.

## What changed in the check

For 0.4.0, three misjudgements were mended. A slow answer was judged by its arrival, and now owes a reason only if one was due when it was asked for. Publishing counts as progress when it passes its own high mark.
The stream of a job that has ended gets the promised 30 s in a shortage, where it got 5. And anything in an output's folder is now left over, but for the map, its log and one earlier version.

The first three rows of the table are from before the check joined the project. Since then:

- Five kinds of fault are new: `hung_input`, `hung_output`, `disk_outage`, `troubled_drain` and `needless_recovery`. The first two show H5 in a record, which had needed a staged test.
- Two checks are new: `a_needless_recovery_changes_nothing` for promise 61, and `no_token_is_on_a_disk` for promise 76.
- `fetch` must give up within 63.5 s, and not 75 s. That is the promised minute, the 3 s of a last try, and the recorder's half second.
- The usual runs now draw from every kind. They had lacked `quorum_gone_for_good` and `hung_disk_and_power_cut`.
- Since e40afa5, [each user has an OUT of their own](bugs/H21-one-out-for-several-users.md), and [every node is asked about slow jobs](bugs/H22-the-word-of-a-cut-off-node.md). `quorum_gone_for_good` takes three voters, whoever leads, and a node's memory includes its children's.
- Since 726e734, nine kinds of fault are new. `failing_input`, `hung_output_of_one` and `store_out_of_reach` harm one or two machines only. The others are `troubled_store`, `power_cut_with_the_outputs`, `full_etcd`, `recovery_beside_a_quorum`, `flood` and `full_room`.
- Every run now has an S3 server, from which jobs read and to which they publish, and the clients of `errands.py`. `tests/cluster/test_promise_check.py` shows with forged records that each new check can fail.
- Since b6061fe2, three kinds of fault are new: `troubled_merge`, `swapped_disks` and `unreadable_files`. The usual runs have a sixth, for merges.
  Around each recovery beside a quorum, `stopped.py` cancels and forgets thirteen jobs on one side, on the other or on both. Every node is asked for each of them after the merge, and again at the end of the run.
  In every run a client keeps asking for forgotten jobs, forgets them again, and uses their keys again.

| Promises that had no check, or only a part | What checks them now |
|---|---|
| 4 and 61, beside a living quorum | All of A under `recovery_beside_a_quorum`. The hidden side adds a user, revokes one and takes a job, and all three are owed after the merge |
| 12, 22, 24 and 26, across a merge | `a_stop_outlasts_a_merge`: what either side forgot is gone, what either cancelled has ended, no round goes back, and the best answer that either showed can be fetched |
| 21 and 22, for a job that was forgotten | `a_forgotten_job_stays_forgotten` |
| 37 | `a_changed_input_stops_its_job` |
| 40, 77 to 79, 82 and 83 | `wrong_requests_get_their_error`: malformed requests, paths outside the roots, URLs with secrets, plain HTTP, etcd's and the peers' doors, a browser's session, and metrics |
| 41 and 80 | `a_hoarder_is_refused_and_loses_nothing`, and all of A under `flood`, `full_room` and `full_etcd` |
| 42 | `one_key_is_one_job` would find a job that an estimate had started, and `an_end_is_final` one that Ctrl-C had cancelled |
| 43 to 45, 101 and 102 | `the_later_job_keeps_its_out`. `a_map_is_whole_and_the_latest` now also reads from the store, and after a power cut of the outputs' disk |

### A review of two changes

Somebody who wrote neither has read both, as a change to a fault test demands.

- **Timing streams by packets: accepted.** The limit fell from 1.5 s to the promised 1.0 s, and it found H35 and H41. Only the recorder's own delay is no longer counted. A stream that timed out, or that the tap missed, still goes by the recorder's clock,
  and a lost stamp can only lengthen a silence. There are two weak points. After the first line any packet from the node counts as a line. And the canary's stall is taken off even if only the canary was stalled, but in the twelve runs whose verdicts were kept it excused none of 101 silences.
- **Excusing a 422 while that node's input fails: accepted.** The API has had 422 for "this node cannot read the model" since before the list was frozen, so it is the request's answer under promise 40. The excuse covers only submissions, that node and that time, under a fault that is new.
  Any other status still counts, which is how H38 showed. It is wider than it need be, since it would also pass a 422 for a model outside the failing folder. All 19 in the two records that were searched name an I/O error in that folder.

### A review of the tests of H40 to H43

Somebody who wrote neither the fixes nor the tests has run both versions of each on the builds before and after the fixes, e489659a and 0acdb7e4.
The three old tests passed three times of three on both builds, so they did not show their bugs, and none was removed because it failed.

- **H40's new test: accepted.** It failed twice of twice before the fix, at its limit, and passed twice after. It allows 18 s from the handover, which takes 15 s, where the old one allowed 35 s in all. It has four jobs instead of one, and starts again only if its fault did not strike.
  It leaves the time until the handover to H13's tests, and no longer has a hang that begins while a map is being written.
- **H43's new test: accepted.** It too failed twice before the fix and passed twice after. The limit is still 35 s, and it now asserts that the fault struck. It no longer has jobs that are submitted during the hang, and asks for 20 more saved rounds instead of an end.
- **H41's unit test: accepted for the cause, but it is not as strict as the test that was deleted.** By reading, the old code would wait in it for ever. But it covers only the look at the token, and allows 16 s.
  The deleted test held a whole request to the promised 1.0 s while a cluster starts again, and the tests that remain allow 1.25 s. That is H60's case, so it should return as H60's expected failure.
- **The change to that unit test's loop in f0361dfe: accepted.** The loop refuses requests, as it did before H41, and still never answers a look, which is what H41 needs. No assertion or limit changed.

After this review all three earlier tests were put back beside their successors, with the same bodies.
- **H42's test** only lost its mark.

### A review of four changes since b6061fe2

Somebody who wrote none of them has read each, and run it against what it replaced.

- **The simulator's 40 s for etcd: accepted, since the old check was wrong.** In seed 20270306957 etcd last served at 174 s. The second storm cut the power again at 191 s, and kept a voter down until 199 s.
  The old check fired at 214 s, and so counted 25 s of faults against etcd. With the new one the nodes recover at 214.25 s, and the seed passes.
  The limit is still 40 s, the first storm was always counted like this, and nothing changes outside the second. The operator recovers as early as before where that is needed.
- **The definition in `messages_between_lanes_are_the_least_over_their_labels`: accepted, since the old one was wrong.** The solver has let two rest lanes overlap on purpose since before 80336a2, and to charge less only loosens a lower bound.
  The test still demands equality on the same inputs, and the new rule touches one lane, under Potts alone. The fixed case fails under the old definition, so it does reach the rule.
- **The removal of `taking_over_by_a_stale_read_is_caught`: not as strict.** The staged test that plants the same bug is older than 80336a2, so nothing took the place of the one that went.
  Only that one showed that random faults can reach the bug. It was not wrong, and it cannot fail by chance, since a seed always takes the same course. It still passes, by seed 7605, but takes 11 minutes of CPU to get there.
  It has been put back, and begins its search at 7,600.
- **The held piece in `test_the_next_leader_publishes`: right to wait, but looser than it says.** F50's fix removes a late piece a moment after it has landed, so the old count could fail on a sound engine.
  But the held chunk of a `.zarr` has the same key as the published one. Leaving it out of the count gave 41 files where 42 were allowed, so any one stray file could stay for five minutes.
  The test now demands that whatever goes while it waits is a held piece, and passed 100 times like that.

The first two tables of [the tests that failed under load](tests-that-failed-under-load.md) are older, and were not part of this review.

### A review of the changes since 674c6d0e

Each was read by somebody who did not write it.

- **H98's and H99's tests: accepted.** Their limits on silence are unchanged. H98's waits longer for its fault to be staged, and H99's has one more case.
- **The two tests that strike at a job's first PUT, F69's test, M63's test and the stand-in for Google's store: accepted.** The first two passed over a writer's marker for a while, and are as they were since F78's second fix. The others demand more than they did.
- **The simulator's check of A75: accepted.** The old one demanded bytes from a disk that no node can read.
- **Its checks of A76 and A77: accepted with one change.** An end in a survivor's log must excuse a changed end only until the job's first confirmed status after the recovery. [A76's page](bugs/A76-a-check-that-reads-only-mirrors.md) says what became of that.
- **That change, and the simulator's changes for A101 and A106: accepted.** A106 lets fewer faults strike, and widens the wording of A18.
- **The helper that knows a stream's end, and K66's test: accepted.** The first missed ends, and the second demanded what made a repeated `forget` unsafe.
- **Not reviewed:** one case of F87's test, which demanded the refusal that F100 removes, and gave way to two cases of names that have moved.

### A second review of the changes since dbc47c72

A model that had written none of them read each removed or changed check in these files.

| Where | Change | Verdict |
|---|---|---|
| `test_publishing.py` | A job whose store fails after its commit no longer fails | Intended. The successor demands the old map meanwhile, a reason, and the new map in the end |
| The same | A woken publisher's parts are waited for, and the files are counted before it wakes | As strict. The count is demanded again afterwards |
| `privacy.py` | A withdrawal has no grace, and counts on every node | Stricter |
| `recording.py` | Only a harmed node's 422 is repeated. With a store no side is hidden, and more faults count as minor | Stricter |
| The same | Suspended users are confirmed after a recovery | Intended. By itself that would hide a needless suspension |
| `test_stores.py` | Tombstones and proofs are left in a store | Intended, and both are counted exactly |
| `test_stored_states.py` | Conversions are tested only for releases that need one, and a refusal only for another engine | As strict for the old releases. It does not resume an unfinished job of this engine |
| `test_mosaics.py` | Reads are traced, on one thread, and may be 1.26 times the input where it was 1.2 | Accepted. The old count had no floor, and 1.25 is the documented goal. Ten runs on one and two threads gave 1.06 to 1.13 |
| `test_hangs.py` | A leader that stutters may hand over | Accepted. Only its own logged stutter excuses a term |
| `test_graph_truth.py`, `test_promise_check.py` | More cases must converge, and more refusals are breaches | Stricter |
| `test_predictions.py`, `verdict.py`, `clients.py` | Smaller windows, and more facts in a record | No demand has changed |
| `test_adding_a_store.py` | It waits for the object | Accepted, since the move is in the background |
| `test_predict.py`, `test_predict_updates.py` | Calls are counted by an object that looks the same in both runs | As strict. A function that has changed is now meant to be compared on every window |
| `test_fractions.py`, `test_unlike_scenes.py` | Logits near 10⁴ in place of 10⁹, and snow among reflectances in place of bytes | Intended. The old inputs are to be refused, and other tests demand that |
| `test_predict_updates.py` | A stopped update's refusal no longer counts the missing chunks | Intended. Three other readers must now refuse it too |
| The unit test of revocations | A token from another branch with more recoveries no longer stands | The old test demanded X204. Every other case is kept |

Another reader took these, at 6195cb91, and agreed on the three tests of inputs above.

| Where | Change | Verdict |
|---|---|---|
| `test_repeated_commands.py` | Disks of 68 MiB in place of 56 | As strict. Since B6 the job needs 230.5 MiB, so four old disks refused its first submission. The test still demands that three refuse a new job |
| `mostly_full_disks` | Jobs may wait for over 30 s | Too loose, since it excused paused and running jobs too. It now excuses only one that was seen queued during its standstill. Seed 81020 passed that once, with 692 jobs |
| `clients.py`, `maps.py` | More kept versions are allowed | As strict. The record must show a converged map before two others for each one more, as the manual says |
| `test_users_after_a_recovery.py` | It repeats `recover` until that acts, and passes over deleted files | Accepted. Every call must succeed, and the outcome is demanded as before |
| `test_history.py` | A needless suspension is forged as a new entry | As strict. The old forgery needed a deed in the record |
| `test_doubtful_vectors.py` | A thin tail is expected to fail | Its fix was undone, and its demands are unchanged |
| `test_needless_operators.py` | O404's test may fail, as X463 | Looser. The test was right, and while it is marked nothing guards that fix |

## The documents against the frozen list

The README, CONTRACT.md and `docs/` at b6061fe2 were compared with those of 80336a2, line by line. CONTRACT.md is unchanged. Two promises had become weaker without need, and are restored: the 404 of [a repeated `DELETE`](bugs/H70-H71-forgetting-twice.md),
and that 10,000 ended jobs keep out only users with eight or more. Promise 90 had never held [at its upper end](bugs/H72-the-highest-temperature.md), and now does.

These promises are narrower than they were. Each is the price of a fix, without which the wider one gave a wrong answer or lost something.

| Promise | What is narrower | Why |
|---|---|---|
| 10, 50 | After a majority of the voters have stopped at once, as in a power cut, every voter must be back with its disk, or the operator must recover | [H36](bugs/H36-a-pause-with-every-machine-back.md) |
| 22 | If the two sides of a recovery took different jobs under one key, both get new ids when they meet. A request by the old id is refused, and the refusal names both. Before, one job kept the id, and the other's clients were given its answers | [A19](bugs/A19-two-sides-of-a-recovery.md) |
| 23 | A node that has restarted gives no unconfirmed status until it has caught up | [A17](bugs/A17-an-old-disk-answers.md) |
| 41, 46 | Jobs are also refused when the room for records is full, and a node that is too small for the records ends | [K2](bugs/K2-A16-R21-S3-one-budget-for-records.md), [K19](bugs/K19-a-node-too-small-for-the-records.md) |
| 43 | A user's detached job replaces only that user's own files, and fails if something else has written its OUT | [S15](bugs/S15-any-job-replaced-any-file.md), [F26](bugs/F26-a-detached-job-and-a-later-command.md) |
| 57 | A node leaves only while three other machines stay, and a voter only if three others can run etcd | [R22](bugs/R22-two-drains-at-once.md), [A87](bugs/A87-a-voter-that-left-with-its-vote.md) |
| 61 | Only the first operator's token can recover. A node that was left out is merged in, and no longer stops | [S5](bugs/S5-a-revoked-operator.md), [A5](bugs/A5-A6-A7-nobody-is-left-out.md) |
| 85 | `export` gives a coarser model than its raster, so the checker proves the bound of that model and not the raster's. `tools/audit.py` still checks the raster's own tiles | [M15](bugs/M15-the-gap-of-a-raster.md) |
| 86 | A tolerance below the rounding of a model with fractions ends as `stalled` | [M1](bugs/M1-M2-rounding-a-float-grid.md), [M34](bugs/M34-rounding-at-any-unit.md) |
| 90 | A model with fractions refuses a temperature that is too low for its rounding | [M5](bugs/M5-a-rasters-temperature.md) |
| 95 | A warm start is set aside, with a warning, whenever the annotations, the pixels near them or the objective's settings have changed. Training then starts afresh, and saves no time. No score could tell a small correction from chance, so a warm start had ignored one and said `converged` | [N30](bugs/N30-a-smaller-correction.md) |
| 99 | Rare dialects that were misread are refused | [F5](bugs/F5-F22-what-a-vrt-says.md), [F23](bugs/F23-F24-places-nodata-and-scales.md) |
| 101 | In a store, a `.zarr` is not replaced by one on another grid. Some stores also refuse another kind of result, or a map with a `.ovr` or a `.msk` | [F17](bugs/F17-F18-replacing-a-zarr-in-a-store.md), [F36](bugs/F36-F37-late-deletions-of-sidecars.md) |
| 106 | A network whose output is random cannot be resumed | [N7](bugs/N7-N25-another-networks-output.md) |

The documents also admit two limits that they had not stated. A file's own holes stay holes in a VRT that overrules its nodata value, unlike in GDAL (99). And GDAL does not find the transform of a rotated `.zarr` (100).

## What the check lacks

Only tests check these. `tests/cluster/test_promise_check.py` demands that every promise names a check, or is in this table.

| Not in a record | Promises | Why |
|---|---|---|
| The same clients and keys on both sides of a recovery | 4, 21 | That is A19, which cannot be fixed. It would break most checks in every run, and hide whatever else did. So the hidden side has jobs and a check of its own |
| Outputs that are lost for good | 38 | It takes the loss of every copy together with a changed input. The faults here leave time for repair, so that any loss is a breach |
| Large jobs, a queue, shares, and the limits of a disk | 39, 62, 63, 81 | They need jobs near a node's memory and disk. Those here are small, so that thousands meet a fault |
| The limits of 1,000 and 10,000 jobs, and on uploads | 41, 80 | At those limits the other clients are rightly refused too |
| Times of an hour or a day, and what is deleted | 64, 78 | A run is shorter than that, and uploads may stay for an hour |
| Where copies lie | 58 | No client sees it, and each node here is a machine of its own |
| `cluster up`, new machines, an etcd of one's own, and Ray | 57, 65, 66, 69 | They need other clusters than the sandbox makes |
| The program's 3 s and 10 s, and a voter's 3 s | 29, 48 | They need a sight of what the program and the voters do, which no client has |
| What the page shows | 82 | It needs a browser |
| The mathematics and the files | 84 to 109, 117, 119, 122 to 124, 126, 136, 139, 141, 142, 144, 146 | They hold in one process, to whose answers `same_bits` holds the cluster |

## The simulator and the suite at 55253636

Of 34,000 fresh seeds, one failed. In seed 16620006610 a node deletes a former segment after a recovery, and the check finds that one of its results was not saved again.
That job had been rewound before. [The check was wrong](bugs/A110-a-result-with-the-round-of-another-run.md).

Under load, `test_a_map_is_published_although_the_publishers_disk_begins_to_hang_under_it` failed in two runs of the suite. In the first one's logs two waits ran in a row: 15 s for a piece on the publisher's own node, and then 17 s for the publisher,
which counted the first wait as work. A first write now gets only 3 s of silence once storage has hung on its node meanwhile. If that hang was another output's, a slow write is passed on needlessly, once.

## Two open breaches

Five runs at d3445f00 had 40 faults and 2,265 jobs in 36 minutes, beside builds, at a load of about 140. None showed a wrong bit or lost anything for good. Seeds 437223, 969811 and 427292 broke no promise. Two did. Both have since been mended: see [the first](voters-in-doubt.md#silence-that-nobody-counted) and [the second](an-arbiter-in-the-store.md#the-commits-themselves).

| Seed | What happened | What is known |
|---|---|---|
| 231868, 7 nodes | Four voters fell silent 5 s apart. The second was still a member when the third died, so there was no quorum until they returned (promises 48 and 111) | It died while a learner was being added. Why it was not removed in time is not known |
| 97289, 5 nodes and a store | After a recovery beside a quorum, six confirmed jobs got 404 for up to 5 s, two revoked tokens worked for up to 12 s, and a cancelled job showed round 199 after 222 (promises 4, 22, 28 and 73) | The arbiter stops the old side before the new one confirms anything. But the new side does not wait for the commits that the store shows it to lack. So a store closes only a part of A19 |
