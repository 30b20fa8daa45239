//! The `seamline` program.

fn main() -> std::process::ExitCode {
    seamline_cli::main(std::env::args_os(), None).into()
}
