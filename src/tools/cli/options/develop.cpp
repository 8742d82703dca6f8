// The options of the commands for those who write processes.
#include "module/commands.hpp"
#include "tools/cli/develop_commands.hpp"
#include "tools/cli/local_commands.hpp"
#include "tools/cli/options/command_line.hpp"

namespace tandem::cli {
namespace {

struct DevelopArguments {
    std::string inputs_since;
    ReplayArguments replay;
    BuildOptions build;
    std::string language = "cpp";
    bool as_typescript = false;
    bool as_openapi = false;
    std::filesystem::path path;
};

void add_project_commands(CommandLine& line, DevelopArguments& given) {
    CLI::App& project = line.command(line.root(), "new", "Write a small project with a failover test", [&] {
        return new_project(given.path, given.language == "cpp" ? Language::cpp : Language::typescript,
                           line.session().json);
    });
    project.add_option("DIR", given.path, "A new folder, which also names the project")->required();
    project.add_option("--language", given.language, "What its processes are written in")
        ->check(CLI::IsMember({"cpp", "typescript"}))
        ->capture_default_str();
    CLI::App& build = line.command(line.root(), "build", "Make a module of processes that are written in TypeScript",
                                   [&]() -> int { build_module(given.build); });
    build.add_option("FILE", given.build.source, "The .ts file that exports the processes' classes")->required();
    build.add_option("--output", given.build.output, "The module to write, such as plant.so")
        ->type_name("FILE")
        ->required();
    build.add_option("--with", given.build.cpp_files, "A C++ file whose types join the module. One has TANDEM_MODULE")
        ->type_name("FILE")
        ->allow_extra_args(false);
    build.add_flag("--shared-objects", given.build.shared_objects,
                   "Confirm, once, that a project made for Tandem 0.6 no longer counts on copies of objects");
    CLI::App& schema = line.remote(line.root(), "schema", "Show the running module's types", [&](Session& session) {
        given.as_openapi ? print_openapi(session) : print_schema(session, given.as_typescript);
    });
    schema.add_flag("--openapi", given.as_openapi, "With the HTTP routes, in OpenAPI 3.1, for a generator of clients")
        ->excludes(
            schema.add_flag("--typescript", given.as_typescript, "As a file of types for the TypeScript client"));
}

void add_tools(CommandLine& line, DevelopArguments& given) {
    CLI::App& replay =
        line.command(line.root(), "replay", "Run a process again from a box's disk, and show each event",
                     [&] { return cli::replay(given.replay, line.session().cluster_file, line.session().json); });
    add_process_name(replay, given.replay.process);
    replay
        .add_option("--data", given.replay.data, "A box's data folder; by default those of the cluster that `up` made")
        ->type_name("PATH")
        ->allow_extra_args(false);
    replay
        .add_option("--at", given.replay.at,
                    "Stop at this time, such as 2027-01-15T08:00:00Z, or 10m for that long ago")
        ->type_name("TIME");
    replay.add_option("--since", given.replay.since, "Show events from this time on")->type_name("TIME");
    replay.add_flag("--run-faults", given.replay.run_faults, "Also run an event that crashed, for a debugger to catch");
    CLI::App& inputs = line.command(line.root(), "inputs", "List the inputs that a box's journal still holds",
                                    [&] { return cli::list_inputs(given.replay.data, given.inputs_since); });
    inputs.add_option("--since", given.inputs_since, "Such as 2027-01-15T08:00:00Z, or 10m for that long ago")
        ->required()
        ->type_name("TIME");
    inputs.add_option("--data", given.replay.data, "A box's data folder; may be repeated")
        ->required()
        ->type_name("PATH");
    line.command(line.root(), "bench", "Load a cluster, inject a fault and check every answer",
                 nullptr);  // Run by main.

    line.begin_heading("");  // Hides those that only Tandem itself runs.
    line.command(line.root(), "check-first-module", "",
                 [&] { return run_check_module(given.path, /*founds_cluster=*/true); })
        .add_option("FILE", given.path)
        ->required();
    line.command(line.root(), "check-module", "", [&] { return run_check_module(given.path); })
        .add_option("FILE", given.path)
        ->required();
    line.command(line.root(), "describe-module", "", [&] { return run_describe_module(given.path); })
        .add_option("FILE", given.path)
        ->required();
}

}  // namespace

void add_develop_commands(CommandLine& line) {
    auto& given = line.keep<DevelopArguments>();
    line.begin_heading("Develop");
    add_project_commands(line, given);
    add_tools(line, given);
}

}  // namespace tandem::cli
