#!/usr/bin/env bash
# One Seamline node on each machine of a Slurm allocation:
#
#     sbatch --nodes 16 deploy/seamline.sbatch FOLDER DATA [flags of seamline node]
#     seamline label scores.tif --scores logits --smoothing 1 -o labels.tif --cluster FOLDER
#
# FOLDER is on a disk that all machines share. It gets the credentials and the addresses.
# DATA is a folder on each machine's own disk. Ask for the same machines again (--nodelist) to go on from their disks.
#
# Further allocations can add workers, which only compute and may be preempted at any time:
#
#     sbatch --nodes 200 --partition preemptible --requeue deploy/seamline.sbatch FOLDER DATA --worker [the same flags]
#
#SBATCH --job-name=seamline
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

folder=$(realpath -m "${1:?give a folder for the credentials}")
data=${2:?give a folder for the data}
shift 2
port=${SEAMLINE_PORT:-7400}

release() { seamline --version | cut -d " " -f 2; }

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if [[ " $* " == *" --worker "* ]]; then
    [ -e "$folder/seeds" ] || { echo "$folder has no cluster yet; start its core nodes first" >&2; exit 2; }
else
    seamline credentials "$folder/credentials"
    # Only the first run with this FOLDER creates a cluster. In later runs, machines with empty disks can only join it.
    if [ ! -e "$folder/cluster.json" ]; then
        srun --nodes=1 --ntasks=1 --nodelist="${hosts[0]}" seamline cluster create --data "$data/${hosts[0]}"
    fi
    nodes=$(for host in "${hosts[@]}"; do printf '{"name": "%s", "address": "%s:%s"},' "$host" "$host" "$port"; done)
    echo "{\"id\": \"seamline\", \"nodes\": [${nodes%,}]}" > "$folder/cluster.json"
    (IFS=,; echo "${hosts[*]:0:5}") > "$folder/seeds"
    release > "$folder/release"
fi
seeds=$(< "$folder/seeds")
wanted=$(cat "$folder/release" 2> /dev/null || release)

# A step for each machine, so that the death of one ends no other. A node that has left on purpose exits with 0.
for host in "${hosts[@]}"; do
    while true; do
        [ "$(release)" = "$wanted" ] || { echo "$host stays down: the cluster runs Seamline $wanted, not $(release)" >&2; break; }
        srun --nodes=1 --ntasks=1 --nodelist="$host" --cpu-bind=none seamline node --credentials "$folder/credentials" \
            --data "$data/$host" --listen "$(getent ahostsv4 "$host" | awk '{print $1; exit}'):$port" \
            --advertise "$host" --machine "$host" "${hosts[@]/#/--deny=$data/}" --join "$seeds" "$@" && break
        sleep 5
    done &
done
wait
