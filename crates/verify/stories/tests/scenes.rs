fn main() -> anyhow::Result<std::process::ExitCode> {
    stories::scenes::run()
}
