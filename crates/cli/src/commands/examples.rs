//! The examples at the end of each command's help. They are kept together so that they tell one story.

use clap::Command;

/// Each belongs to the command that it begins with.
const EXAMPLES: &[&str] = &[
    "label logits.tif --scores logits --smoothing 1.5 -o labels.tif",
    "label logits.vrt --scores logits --smoothing 1.5 -o labels.vrt --cluster demo --name monday --detach",
    "marginals logits.tif --scores logits --smoothing 1.5 -o probabilities.tif",
    "learn scenes --labels 6 -o weights.json",
    "evaluate labels.tif annotations.tif",
    "versions labels.tif",
    "versions labels.tif --restore 3",
    "cluster up demo --nodes 3",
    "cluster status demo",
    "cluster start demo n1",
    "cluster add demo",
    "cluster leave demo n3",
    "cluster down demo",
    "cluster create --data /var/lib/seamline --credentials /etc/seamline",
    "cluster recover https://alpha:7400 --token-file operator.token",
    "node --data /var/lib/seamline --credentials /etc/seamline --listen 0.0.0.0:7400 --join alpha,beta,gamma",
    "credentials /etc/seamline",
    "user add ada --cluster demo",
    "user list --cluster demo",
    "user confirm --cluster demo",
    "user revoke ada --cluster demo",
    "jobs --mine --state running,queued --cluster demo",
    "nodes --cluster demo",
    "drain n3 --cluster demo",
    "status monday --cluster demo",
    "log monday --cluster demo",
    "watch monday --cluster demo",
    "fetch monday -o corner.tif --window 0,0,4096x4096 --cluster demo",
    "share monday bob carol --cluster demo",
    "unshare monday bob --cluster demo",
    "cancel monday --cluster demo",
    "forget monday 3fa9c2d1 --cluster demo",
    "forget --older-than 30d --dry-run --cluster demo",
    "audit monday --at 70000,123 -o tile.npz --cluster demo",
    "export mosaic:128x128,seed=1 -o my-model",
    "completions bash",
];

/// Adds the examples to the help of a command's subcommands, at every depth. `path` is the words that lead to it.
pub fn add_to_subcommands(command: Command, path: &str) -> Command {
    command.mut_subcommands(|subcommand| {
        let path = format!("{path}{} ", subcommand.get_name());
        if subcommand.has_subcommands() {
            return add_to_subcommands(subcommand, &path);
        }
        let own = EXAMPLES.iter().filter(|example| example.starts_with(&path));
        let lines: String = own.map(|example| format!("\n  seamline {example}")).collect();
        let before = subcommand.get_after_help().map_or(String::new(), |text| format!("{text}\n\n"));
        subcommand.after_help(format!("{before}For example:{lines}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_example_is_accepted() {
        for example in EXAMPLES {
            let words = ["seamline"].into_iter().chain(example.split(' '));
            crate::interface().try_get_matches_from(words).unwrap_or_else(|error| panic!("{example}: {error}"));
        }
    }

    #[test]
    fn every_command_has_an_example() {
        fn check(command: &Command) {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(command.has_subcommands() || help.contains("\n  seamline "), "{}", command.get_name());
            command.get_subcommands().filter(|subcommand| !subcommand.is_hide_set()).for_each(check);
        }
        check(&crate::interface());
    }
}
