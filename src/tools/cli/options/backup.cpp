// The options of the commands that back up, restore and export.
#include "base/os/local_path.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/stores/bucket.hpp"

namespace tandem::cli {
namespace {

struct BackupArguments {
    ExportOptions exported;
    QueryCommand query;
    BackupOptions backup;
};

void add_place(CLI::App& command, const char* name, BackupOptions& options) {
    command.add_option(name, options.place, "A folder, or s3://BUCKET/PATH")
        ->required()
        ->type_name("PLACE")
        ->check([](const std::string& place) -> std::string {
            if (place.empty()) return "must not be empty";
            return names_a_bucket(place) ? "" : os::check_is_local_path(place);
        });
    command.add_option("--endpoint", options.endpoint, "The bucket's store, if that is not Amazon's")->type_name("URL");
    command
        .add_option("--key-file", options.key_file, "The key of an encrypted backup, as from `openssl rand -hex 32`")
        ->type_name("FILE")
        ->check([](const std::string& file) -> std::string { return file.empty() ? "must not be empty" : ""; });
}

void add_backup_and_restore(CommandLine& line, BackupOptions& options) {
    const auto from_a_second_to_a_century = CLI::Range(std::uint64_t{1}, std::uint64_t{36500} * 86400).description("");
    CLI::App& to =
        line.remote(line.root(), "backup", "Copy a consistent cut of the running cluster to a folder or a bucket",
                    [&](Session& session) { backup(session, options); });
    add_place(to, "--to", options);
    CLI::Option* const follow = to.add_flag("--follow", options.follow, "Keep adding cuts, until this is stopped");
    in_seconds(to.add_option("--every", options.every_seconds, "The time between cuts; by default 5s"))
        ->check(from_a_second_to_a_century)
        ->needs(follow);
    in_seconds(
        to.add_option("--keep", options.keep_seconds, "Delete cuts that are older, such as 35d; by default none"))
        ->check(from_a_second_to_a_century)
        ->needs(follow);
    to.add_flag("--erasures-only", options.erasures_only,
                "Take no cut, and only tell the backups in that place what has been erased")
        ->excludes(follow);

    CLI::App& from = line.remote(line.root(), "restore",
                                 "Load a backup into a new cluster of any size, which then waits to be released",
                                 [&](Session& session) { restore(session, options); });
    add_place(from, "--from", options);
    from.add_option("--at", options.at,
                    "The last cut up to this time, such as 2027-01-15T08:00:00Z, or 10m for that long ago")
        ->type_name("TIME");
}

}  // namespace

void add_backup_commands(CommandLine& line) {
    auto& given = line.keep<BackupArguments>();
    line.begin_heading("Back up, export and query");
    add_backup_and_restore(line, given.backup);
    line.remote(line.root(), "release", "Let a restored cluster run", release);

    CLI::App& states =
        line.remote(line.root(), "export", "Print the states of many processes, all from one consistent cut",
                    [&](Session& session) { export_states(session, given.exported); });
    as_prefix(states.add_option("PREFIX,--prefix", given.exported.prefix, "Only names that start so, such as meter/"));
    states.add_option("--fields", given.exported.fields, "Only these fields of each state")
        ->type_name("NAME,...")
        ->allow_extra_args(false)
        ->delimiter(',');
    states.add_flag("--csv", given.exported.csv, "A table in place of JSON lines");
    states.add_flag("--allow-waiting", given.exported.allows_waiting,
                    "Succeed even if acknowledged inputs wait at parked processes, and so are in no state");

    CLI::App& asked = line.remote(line.root(), "query", "Answer a question about all processes of a type, in SQL",
                                  [&](Session& session) { ask_and_print(session, given.query); });
    asked.add_option("SQL", given.query.sql, "Such as \"select region, count(*) from meter group by region\"")
        ->required();
    asked.add_flag("--csv", given.query.csv, "CSV in place of a table");
    asked.add_flag("--allow-waiting", given.query.allows_waiting,
                   "Succeed even if acknowledged inputs wait at parked processes, and so are in no state");
}

}  // namespace tandem::cli
