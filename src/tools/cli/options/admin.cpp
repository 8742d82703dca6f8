// The options of the commands that change a cluster.
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/local_commands.hpp"
#include "tools/cli/migration/commands.hpp"
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/table_commands.hpp"

namespace tandem::cli {
namespace {

struct AdminArguments {
    bool only_prepare = false;
    AddBoxOptions add_box;
    TokenOptions token;
    DeployOptions deploy;
    std::filesystem::path path;
    std::string name;
    std::vector<std::string> names;
    bool no_wait = false;
    bool is_wiped = false;
    std::uint32_t split_to = 0;
    std::uint64_t ids_above = 0;
    unsigned spares = 0;
    std::optional<unsigned> backups;
    bool confirmed = false;
};

void add_deploy_and_rescue_commands(CommandLine& line, AdminArguments& given) {
    CLI::App& deploy = line.remote(line.root(), "deploy", "Switch every process to new code, keeping its state",
                                   [&](Session& session) { cli::deploy(session, given.path, given.deploy); });
    deploy.add_option("FILE", given.path, "The module")->required();
    deploy.add_flag("--shared-objects", given.deploy.shared_objects,
                    "Confirm that a TypeScript program no longer counts on the copies of objects that 0.6 kept");
    deploy.add_flag("--same-numbers", given.deploy.same_numbers,
                    "Confirm that no member of an enum has another number than in the running module of 0.6.0");
    CLI::App& rollback = line.remote(line.root(), "rollback", "Deploy the module that ran before this one",
                                     [&](Session& session) { cli::rollback(session, given.deploy); });
    for (CLI::App* const either : {&deploy, &rollback}) {
        either->add_flag("--check", given.deploy.only_check, "Say what would change, and switch nothing");
        either
            ->add_option("--drop", given.deploy.drops,
                         "A field, such as Meter.total, or a message whose data may be lost")
            ->type_name("NAME")
            ->allow_extra_args(false)
            ->delimiter(',');
    }

    CLI::App& recover =
        line.remote(line.root(), "recover", "Go on without boxes whose disks are gone for good. May lose data",
                    [&](Session& session) { cli::recover(session, given.names, given.confirmed); });
    recover.add_option("BOX,--gone", given.names, "The boxes that will never return")->delimiter(',');
    recover.add_flag("--yes", given.confirmed, "Accept the risk without being asked");

    line.remote(line.root(), "rotate", "Replace the authority and every box's keys, in three steps, without a stop",
                rotate);
}

void add_table_commands(CommandLine& line, AdminArguments& given) {
    CLI::App& table = line.command(line.root(), "table", "Set or show a table that all processes share", nullptr);
    CLI::App& set = line.remote(table, "set", "Switch every process to a new value, and wait until that is done",
                                [&](Session& session) { set_table(session, given.name, given.path); });
    set.add_option("NAME", given.name, "The table, such as tariffs")->required();
    set.add_option("FILE", given.path, "Its value as JSON, or - to read that from standard input")->required();
    line.remote(table, "get", "Print a table's value as JSON",
                [&](Session& session) { get_table(session, given.name); })
        .add_option("NAME", given.name, "The table, such as tariffs")
        ->required();
}

void add_box_commands(CommandLine& line, AdminArguments& given) {
    line.remote(line.root(), "upgrade",
                "Switch on what is new, once every box runs the new program. No box can go back afterwards",
                [&](Session& session) { given.only_prepare ? prepare_upgrade(session) : upgrade_cluster(session); })
        .add_flag("--prepare", given.only_prepare,
                  "Instead, make a cluster that runs the previous release fit for this program");
    line.remote(line.root(), "split", "Split shards while they run, and wait until that is done",
                [&](Session& session) { split_shards(session, given.split_to); })
        .add_option("--to", given.split_to, "How many shards there should be, at least")
        ->required()
        ->check(CLI::Range(1U, most_shards));
    line.remote(line.root(), "branch", "Make plain ids jump past those of a cluster that has been given up",
                [&](Session& session) { keep_ids_above(session, given.ids_above); })
        .add_option("--ids-above", given.ids_above,
                    "The highest plain id that it gave out; needed if its clocks were ahead");
    CLI::App& spares =
        line.remote(line.root(), "spares", "Set how many members each shard has beyond three, which only log",
                    [&](Session& session) { set_spares(session, given.spares, given.backups); });
    spares.add_option("N", given.spares, "From 0 to 3")->required()->check(CLI::Range(0, 3));
    spares.add_option("--backups", given.backups, "How many backups execute: 2, or 1 to save cores")
        ->check(CLI::Range(1, 2));

    CLI::App& box = line.command(line.root(), "box", "Add, drain or remove a box", nullptr);
    CLI::App& add = line.remote(box, "add", "Make room for a new box and write its configuration",
                                [&](Session& session) { add_box(session, given.add_box); });
    add.add_option("BOX,--box", given.add_box.box, "NAME=ADDRESS:PORT")->required();
    add.add_option("--zone", given.add_box.zone, "Its zone");
    add.add_option("--nodes", given.add_box.nodes, "Its nodes; by default as on the first box")
        ->check(CLI::Range(1, +most_nodes));

    CLI::App& drain = line.remote(box, "drain", "Move every copy off a box, and wait until that is done",
                                  [&](Session& session) { drain_box(session, given.name, !given.no_wait); });
    drain.add_option("BOX", given.name, "Its name")->required();
    drain.add_flag("--no-wait", given.no_wait, "Return as soon as the draining has begun");

    CLI::App& remove = line.remote(box, "remove", "Forget a drained or dead box for good",
                                   [&](Session& session) { remove_box(session, given.name, given.is_wiped); });
    remove.add_option("BOX", given.name, "Its name")->required();
    remove.add_flag("--wiped", given.is_wiped, "Its disk and its configuration are destroyed, so raise no alert");
}

void add_token_commands(CommandLine& line, AdminArguments& given) {
    CLI::App& token = line.command(line.root(), "token", "Create, list or revoke tokens", nullptr);
    CLI::App& create = line.remote(token, "create", "Make a token and print its secret, which is shown only once",
                                   [&](Session& session) { create_token(session, given.token); });
    create.add_option("NAME", given.token.name, "Who it is for")->required();
    create
        .add_option("--role", given.token.role,
                    "Each includes those before it. By default read, or send with --messages or --consumer")
        ->check(CLI::IsMember({"read", "send", "admin"}));
    as_prefix(create.add_option("--prefix", given.token.prefix, "Only processes whose names start so"));
    in_seconds(create.add_option("--expires", given.token.expires_in_seconds,
                                 "How long it lasts, such as 90d, 12h, 30m or 45s"));
    create.add_option("--messages", given.token.messages, "It may send only these")
        ->type_name("NAME,...")
        ->allow_extra_args(false)
        ->delimiter(',');
    create
        .add_option("--consumer", given.token.consumer,
                    "It may read and acknowledge this consumer, and read nothing else")
        ->type_name("NAME")
        ->check(check_fits_header);
    create.add_option("--as", given.token.as, "It owns that token's producers, as its successor or its twin")
        ->type_name("OTHER")
        ->check(check_fits_header);
    create.add_option("--priority", given.token.priority, "Under overload, inputs of a lower priority wait first")
        ->check(CLI::IsMember({"low", "normal", "high"}));
    create.add_option("--rate", given.token.rate, "It may send so many inputs a second, to all boxes together")
        ->type_name("N")
        ->check(CLI::Range(1, 1'000'000'000));
    line.remote(token, "list", "List the tokens", list_tokens);
    line.remote(token, "revoke", "End a token and its streams",
                [&](Session& session) { revoke_token(session, given.name); })
        .add_option("NAME", given.name, "The token's name")
        ->required();
}

}  // namespace

void add_admin_commands(CommandLine& line) {
    auto& given = line.keep<AdminArguments>();
    line.begin_heading("Change the cluster");
    add_deploy_and_rescue_commands(line, given);
    add_table_commands(line, given);
    add_box_commands(line, given);
    add_token_commands(line, given);
}

}  // namespace tandem::cli
