// The options of the commands that back up, restore and export.
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/options/command_line.hpp"

namespace tandem::cli {
namespace {

struct BackupArguments {
    ExportOptions exported;
    std::filesystem::path path;
};

}  // namespace

void add_backup_commands(CommandLine& line) {
    auto& given = line.keep<BackupArguments>();
    line.begin_heading("Back up and export");
    line.remote(line.root(), "backup", "Copy one consistent cut of the running cluster into a folder",
                [&](Session& session) { backup(session, given.path); })
        .add_option("--to", given.path, "A new folder, or that of an earlier backup, which this one replaces")
        ->required()
        ->type_name("DIR");
    line.remote(line.root(), "restore", "Load a backup into a new cluster of any size, which then waits to be released",
                [&](Session& session) { restore(session, given.path); })
        .add_option("--from", given.path, "The backup's folder")
        ->required()
        ->type_name("DIR");
    line.remote(line.root(), "release", "Let a restored cluster run", release);

    CLI::App& states =
        line.remote(line.root(), "export", "Print the states of many processes, all from one consistent cut",
                    [&](Session& session) { export_states(session, given.exported); });
    states.add_option("PREFIX,--prefix", given.exported.prefix, "Only names that start so, such as meter/");
    states.add_option("--fields", given.exported.fields, "Only these fields of each state")
        ->type_name("NAME,...")
        ->allow_extra_args(false)
        ->delimiter(',');
    states.add_flag("--csv", given.exported.csv, "A table in place of JSON lines");
}

}  // namespace tandem::cli
