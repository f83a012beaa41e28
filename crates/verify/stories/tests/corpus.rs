fn main() -> anyhow::Result<std::process::ExitCode> {
    stories::run("../../../tests/stories".as_ref())
}
