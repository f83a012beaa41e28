//! Prints the description that a release leaves in `released/`.

fn main() -> anyhow::Result<()> {
    print!("{}", forms::Description::of_workspace()?);
    Ok(())
}
