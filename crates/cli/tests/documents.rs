//! The commands in the documents work as they are written.
#![allow(clippy::disallowed_methods, reason = "these tests run on the real clock")]

use std::{
    ffi::OsString,
    fs,
    net::TcpListener,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
/// Only there so that a broken build fails instead of hanging.
const TIME_LIMIT: &str = "600s";
/// What our script prints after each block of commands.
const END_OF_BLOCK: &str = "=== end of block ===";

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// A fenced block of shell commands, and the block of text after it that shows what they print.
struct Step {
    commands: String,
    shown: String,
}

fn steps(markdown: &str) -> Vec<Step> {
    let mut steps: Vec<Step> = Vec::new();
    for block in markdown.split("```").skip(1).step_by(2) {
        match (block.split_once('\n'), steps.last_mut()) {
            (Some(("sh", text)), _) => steps.push(Step { commands: text.into(), shown: "".into() }),
            (Some(("text", text)), Some(step)) => step.shown.push_str(text),
            _ => {}
        }
    }
    steps
}

/// Plays the steps in one shell, in an empty folder. No command may fail, and each step must print
/// what is shown, in order. The reader's first terminal, with `ledgerline dev`, is a child process.
fn play(markdown: &str) {
    play_with(markdown, []);
}

fn play_with(markdown: &str, variables: impl IntoIterator<Item = (OsString, OsString)>) {
    let (steps, dir) = (steps(markdown), TempDir::new().unwrap());
    let mut script = String::new();
    for step in &steps {
        for line in step.commands.lines() {
            script += &match line.starts_with("ledgerline dev") {
                true => format!(
                    "{} > dev.log &\n\
                     until grep -q 'is ready' dev.log; do kill -0 $!; sleep 0.1; done; disown\n",
                    line.split('#').next().unwrap()
                ),
                false => format!("{line}\n"),
            };
        }
        script += &format!("echo '{END_OF_BLOCK}'\n");
    }

    let (programs, log) = (Path::new(LEDGERLINE).parent().unwrap(), dir.path().join("output"));
    let output = fs::File::create(&log).unwrap();
    let mut shell = Command::new("timeout");
    shell.args([TIME_LIMIT, "bash", "-e", "-c", &script]).current_dir(&dir).env_clear();
    shell.envs(variables);
    shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    shell.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
    let mut shell = shell.process_group(0).spawn().unwrap();
    let status = shell.wait().unwrap();
    _ = kill_process_group(Pid::from_child(&shell), Signal::KILL);

    let output = String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned();
    assert!(status.success(), "a command failed:\n{output}");
    for (step, mut printed) in steps.iter().zip(output.split(END_OF_BLOCK)) {
        for part in step.shown.lines().flat_map(|line| line.split("...")) {
            let found = printed.split_once(part.trim());
            (_, printed) = found.unwrap_or_else(|| panic!("{part:?} is not in:\n{output}"));
        }
    }
}

/// The first of ten free ports. It ends in a zero, and is below those that the kernel hands out.
fn free_ports() -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut candidates = std::iter::repeat_with(|| 10 * rand::random_range(1000..1900));
    candidates.find(|&first| (first..first + 10).all(is_free)).unwrap()
}

/// Replaces what a test cannot do as a reader would.
#[track_caller]
fn adapted(markdown: &str, changes: &[(&str, &str)]) -> String {
    changes.iter().fold(markdown.into(), |text, (from, to)| {
        assert!(text.contains(from), "the document no longer says {from:?}");
        text.replace(from, to)
    })
}

#[test]
fn the_tutorial_works_as_written() {
    let tutorial = fs::read_to_string(root().join("docs/tutorial.md")).unwrap();
    let changes = [
        ("scripts/prepare && cargo build --release", ""),
        ("mkdir /var/tmp/tutorial && ", ""),
        ("cd /var/tmp/tutorial", ""),
        ("2000", &(free_ports() / 10).to_string()),
    ];
    play(&adapted(&tutorial, &changes));
}

#[test]
fn the_readmes_session_works_as_written() {
    let readme = fs::read_to_string(root().join("README.md")).unwrap();
    let section = readme.split("\n## ").find(|section| section.starts_with("Use it")).unwrap();
    let dev = format!("ledgerline dev --base-port {}", free_ports());
    play(&adapted(section, &[("cargo run --release -- dev", &dev), ("target/release/", "")]));
}

/// Plays the steps after making `$SOURCE` a small clone of this tree, with a wheel of this build.
/// pip and cargo keep their settings, and nothing tells a program where to find a library or a cluster.
fn play_with_clone(name: &str, markdown: &str) {
    let (root, built) = (root(), Path::new(LEDGERLINE).parent().unwrap());
    // With one place and one date, cargo keeps one checkout for each state of the tree.
    let source = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let clone = format!(
        "```sh
        export SOURCE={source:?} GIT_AUTHOR_DATE=@1000000000 GIT_COMMITTER_DATE=@1000000000
        rm -rf $SOURCE && mkdir -p $SOURCE/target/packages
        cp -r {root:?}/{{.gitignore,Cargo.*,crates,examples,rust-toolchain.toml}} $SOURCE
        git -C $SOURCE init --quiet && git -C $SOURCE add Cargo.toml crates/{{client,layers,protocol,rpc,runtime}}
        git -C $SOURCE -c user.name=test -c user.email=test@example.invalid commit --quiet --message=test
        {root:?}/scripts/package-wheel {built:?} $SOURCE/target/packages {}\n```",
        env!("CARGO_PKG_VERSION")
    );
    let dev = format!("ledgerline dev --base-port {} ", free_ports());
    let is_hint =
        |name: &str| ["LD_", "FDB_", "LEDGERLINE_", "PYTHON"].iter().any(|it| name.starts_with(it));
    let variables = std::env::vars_os().filter(|(name, _)| !is_hint(&name.to_string_lossy()));
    play_with(&(clone + &adapted(markdown, &[("ledgerline dev ", &dev)])), variables);
}

#[test]
fn the_application_guide_works_as_written() {
    let guide = fs::read_to_string(root().join("docs/applications.md")).unwrap();
    // Without optimisation, and with this tree's compiler and versions of dependencies.
    let build = "cp $SOURCE/{Cargo.lock,rust-toolchain.toml} rust
        (cd rust && cargo build --quiet --config profile.dev.debug=false --target-dir $SOURCE-build)
        install -D $SOURCE-build/debug/notes bin/notes";
    let changes = [("cargo install --quiet --path rust --root .", build)];
    play_with_clone("guide", &adapted(&guide, &changes));
}

#[test]
fn the_wheel_passes_its_tests_as_the_guide_installs_it() {
    let guide = fs::read_to_string(root().join("docs/applications.md")).unwrap();
    let install = guide.split("\n## ").find(|section| section.starts_with("Install")).unwrap();
    let tests = "```sh
        venv/bin/pip install --quiet --requirement $SOURCE/examples/python/requirements.txt
        venv/bin/python -m unittest discover --start-directory $SOURCE/crates/python/tests\n```";
    play_with_clone("wheel", &format!("{install}{tests}"));
}

/// The guides' other commands need machines that we lack, so we check only their names and options.
#[test]
fn every_command_and_option_in_the_guides_exists() {
    let guides = fs::read_dir(root().join("docs")).unwrap().map(|entry| entry.unwrap().path());
    let guides = guides.filter(|path| path.extension().is_some_and(|it| it == "md"));
    let mut checked = 0;
    for guide in guides.chain(["README.md", "ARCHITECTURE.md"].map(|name| root().join(name))) {
        let text = fs::read_to_string(&guide).unwrap().replace("\\\n", " ");
        for phrase in text.split(['\n', '`', '|', ';', '&', '#', '\'', '"']).map(str::trim) {
            let phrase = phrase.trim_start_matches("target/release/");
            if let Some(arguments) = phrase.strip_prefix("ledgerline ") {
                check_arguments(arguments).unwrap_or_else(|unknown| {
                    panic!("{}: there is no `{unknown}` in `{phrase}`", guide.display())
                });
                checked += 1;
            }
        }
    }
    assert!(checked > 50, "only {checked} commands were found");
}

/// Fails with the first subcommand or long option that `--help` does not list.
fn check_arguments(arguments: &str) -> Result<(), &str> {
    let help_of = |subcommands: &[&str]| {
        let output = Command::new(LEDGERLINE).args(subcommands).arg("--help").output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let (mut subcommands, mut help) = (Vec::new(), help_of(&[]).unwrap());
    let mut words = arguments.split_whitespace().take_while(|&word| word != "--").peekable();
    let is_name = |word: &&str| word.starts_with(|first: char| first.is_ascii_lowercase());
    while let Some(word) = words.next_if(|word| is_name(word) && help.contains("\nCommands:")) {
        subcommands.push(word);
        help = help_of(&subcommands).ok_or(word)?;
    }
    let is_listed = |option: &&str| help.split([' ', ',', '\n', '[']).any(|word| word == *option);
    words.filter(|word| word.starts_with("--")).find(|it| !is_listed(it)).map_or(Ok(()), Err)
}
