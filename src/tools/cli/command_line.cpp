#include "tools/cli/command_line.hpp"
#include "base/version.hpp"

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/os/local_path.hpp"
#include "host/host.hpp"
#include "io/config/text_file.hpp"
#include "io/storage/file_system.hpp"
#include "module/commands.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/develop_commands.hpp"
#include "tools/cli/local_commands.hpp"
#include "tools/cli/outside_commands.hpp"
#include "tools/cli/process_commands.hpp"
#include "tools/cli/table_commands.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/cli/watch_commands.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

constexpr int usage_error = 2;
constexpr std::uint32_t most_listed = 10000;
constexpr double most_seconds = 1e6;

// CLI11 would read a number with a leading zero as octal.
void read_numbers_as_decimal(CLI::App& command) {
    for (CLI::Option* const option : command.get_options()) {
        if (!option->get_type_name().starts_with("UINT") && !option->get_type_name().starts_with("INT")) continue;
        option->transform([](std::string digits) {
            while (digits.size() > 1 && digits.front() == '0') digits.erase(0, 1);
            return digits;
        });
    }
    for (CLI::App* const part : command.get_subcommands({})) read_numbers_as_decimal(*part);
}

// An option takes a path if the help calls it, or its value, FILE, DIR or PATH.
void refuse_addresses_as_paths(CLI::App& command) {
    const auto means_path = [](std::string_view word) { return word == "FILE" || word == "DIR" || word == "PATH"; };
    for (CLI::Option* const option : command.get_options()) {
        if (means_path(option->get_type_name()) || means_path(option->get_name(true)))
            option->check(os::check_is_local_path);
    }
    for (CLI::App* const part : command.get_subcommands({})) refuse_addresses_as_paths(*part);
}

// A header loses the spaces around it and ends with its line, so two such names could pass for one.
std::string check_fits_header(const std::string& name) {
    const bool has_control = std::ranges::any_of(name, [](unsigned char letter) { return std::iscntrl(letter) != 0; });
    if (!name.empty() && !has_control && !name.starts_with(' ') && !name.ends_with(' ')) return {};
    return "must not be empty, have a control character, or begin or end with a space";
}

// One run parses one command, so all commands can keep their arguments side by side.
class CommandLine {
public:
    CommandLine() {
        app_.set_version_flag("--version", "tandem " + std::string(program_version()));
        app_.require_subcommand(0, 1);
        app_.footer("`tandem COMMAND --help` explains a command.");
        app_.add_option("--cluster", session_.cluster_file, "The cluster.json that `up` or `init` wrote")
            ->envname("TANDEM_CLUSTER")
            ->type_name("FILE");
        app_.add_option("--token", session_.token, "A token to use in place of the file's")->envname("TANDEM_TOKEN");
        app_.add_option("--timeout", session_.timeout_seconds, "Seconds to keep trying for")
            ->check(CLI::Range(0.001, most_seconds).description(""))
            ->capture_default_str();
        app_.add_flag("--json", session_.json, "Report as JSON");
        app_.fallthrough();
        add_local_commands();
        add_watch_commands();
        add_process_commands();
        add_admin_commands();
        add_table_commands();
        add_box_commands();
        add_token_commands();
        add_service_commands();
        add_consumer_commands();
        add_bridge_command();
        add_backup_commands();
        add_tools();
        read_numbers_as_decimal(app_);
        refuse_addresses_as_paths(app_);
    }

    int run(int argc, char** argv) {
        try {
            app_.parse(argc, argv);
        } catch (const CLI::Success& request) {
            return app_.exit(request);
        } catch (const CLI::ParseError& error) {
            complain(fmt::format("{}\nSee `tandem {}--help`.", error.what(), chosen_words()));
            return usage_error;
        }
        const CLI::App* chosen = &app_;
        while (!chosen->get_subcommands().empty()) chosen = chosen->get_subcommands().front();
        if (actions_.contains(chosen)) return actions_[chosen]();
        fmt::print(stderr, "{}", app_.help());
        return usage_error;
    }

private:
    [[nodiscard]] std::string chosen_words() const {
        std::string words;
        for (auto chosen = app_.get_subcommands(); !chosen.empty(); chosen = chosen.front()->get_subcommands()) {
            words += chosen.front()->get_name() + " ";
        }
        return words;
    }

    CLI::App& command(CLI::App& parent, const char* name, const char* summary, std::function<int()> action) {
        CLI::App* command = parent.add_subcommand(name, summary);
        command->group(&parent == &app_ ? heading_ : "Commands");
        command->footer("--cluster, --token, --timeout and --json are explained by `tandem --help`.");
        if (action) actions_[command] = std::move(action);
        return *command;
    }

    // A command that talks to a cluster, and succeeds unless it throws.
    CLI::App& remote(CLI::App& parent, const char* name, const char* summary, std::function<void(Session&)> action) {
        return command(parent, name, summary, [this, action = std::move(action)] {
            Session session(session_);
            action(session);
            return EXIT_SUCCESS;
        });
    }

    static void add_process_name(CLI::App& command, std::string& name) {
        command.add_option("NAME", name, "The process, such as meter/17")->required();
    }

    void add_shape(CLI::App& command) {
        ClusterSpec& spec = up_.spec;
        spec.module = grid_module();
        command.add_option("--dir", path_, "The cluster's folder")->required()->type_name("DIR");
        command.add_option("--nodes", spec.nodes, "Nodes on each box")
            ->check(CLI::Range(1, +most_nodes))
            ->capture_default_str();
        command
            .add_option_function<std::string>(
                "--module", [&spec](const std::string& file) { spec.module = file; },
                "The code to start with; by default the grid example")
            ->type_name("FILE");
        command
            .add_option("--shards", spec.shards, "To begin with; by default one for every four nodes, and 40 or more")
            ->check(CLI::Range(1U, most_shards));
        command
            .add_option("--lanes", spec.lanes, "Threads of each host, fixed for life; by default by nodes and cores")
            ->check(CLI::Range(1, +most_lanes));
        command
            .add_option_function<unsigned>(
                "--spares", [&spec](unsigned count) { spec.spares = static_cast<std::uint8_t>(count); },
                "Members of each shard beyond three, which only log; by default 2")
            ->check(CLI::Range(0, 2));
    }

    void add_site_etcd(CLI::App& command) {
        SiteEtcdConfig& etcd = up_.spec.etcd;
        CLI::Option* urls =
            command.add_option("--etcd", etcd.urls, "An etcd of your own, in place of the one that Tandem runs")
                ->delimiter(',')
                ->type_name("URL,...");
        const auto add_file = [&](const char* name, std::string& text, const char* summary) {
            const auto read = [&text](const std::string& file) { text = read_text_file(file); };
            return command.add_option_function<std::string>(name, read, summary)->type_name("FILE")->needs(urls);
        };
        add_file("--etcd-ca", etcd.keys.ca, "Its authority; by default the system's");
        CLI::Option* key = add_file("--etcd-key", etcd.keys.private_key, "The key of the boxes' certificate for it");
        key->needs(add_file("--etcd-certificate", etcd.keys.certificate, "That certificate")->needs(key));
        CLI::Option* user = command.add_option("--etcd-user", etcd.user, "If its authentication is on")->needs(urls);
        const auto read_password = [&etcd](const std::string& file) {
            const std::string text = read_text_file(file);
            etcd.password = text.substr(0, text.find_first_of("\r\n"));
            if (etcd.password.empty()) throw std::runtime_error(file + " has no password on its first line");
        };
        user->needs(
            command.add_option_function<std::string>("--etcd-password-file", read_password, "That user's password")
                ->type_name("FILE")
                ->needs(user));
    }

    void add_local_commands() {
        heading_ = "Run a cluster";
        CLI::App& up = command(app_, "up", "Start or resume a cluster with all its boxes on this machine", [this] {
            up_.spec.boxes = loopback_boxes(box_count_, first_port_);
            up_.json = session_.json;
            return cli::up(ClusterFolder(path_), up_);
        });
        add_shape(up);
        up.add_option("--boxes", box_count_, "How many boxes")->capture_default_str();
        up.add_option("--port", first_port_, "The first port; each box takes four")->capture_default_str();
        up.add_flag("--detach", up_.detach, "Return once the cluster is healthy, and leave it running");

        command(app_, "down", "Stop the cluster that `up` started",
                [this] { return down(ClusterFolder(path_), session_.json); })
            .add_option("--dir", path_, "The cluster's folder")
            ->required()
            ->type_name("DIR");

        CLI::App& init = command(app_, "init", "Write the configuration and keys of a new cluster", [this] {
            for (const std::string& box : names_) up_.spec.boxes.push_back(parse_box_address(box));
            for (const std::string& zone : zones_) assign_zone(up_.spec.boxes, zone);
            return cli::init(ClusterFolder(path_), up_.spec, session_.json);
        });
        add_shape(init);
        init.add_option("--box", names_, "Once for each box")->required()->type_name("NAME=ADDRESS:PORT");
        add_site_etcd(init);
        init.add_option("--zone", zones_, "Boxes that may fail together share a zone")->type_name("BOX=ZONE");
        init.add_option("--name", up_.spec.names, "One more name for the boxes' certificates, such as a balancer's")
            ->type_name("HOST");

        CLI::App& host = command(app_, "host", "Run one box. SIGTERM drains it first; SIGINT stops it at once", [this] {
            BoxConfig config = load_box_config(path_);
            config.folder = std::filesystem::absolute(path_).parent_path();
            if (!cpus_.empty()) config.cpus = cpus_;
            storage::require_fit_file_system(data_, allow_volatile_data_);
            return run_host(config, std::filesystem::absolute(data_));
        });
        host.add_option("--config", path_, "The box's .toml file")->required()->type_name("FILE");
        host.add_option("--data", data_, "The folder for all that the box stores")->required()->type_name("PATH");
        host.add_flag("--allow-volatile-data", allow_volatile_data_,
                      "Accept a data folder in memory, such as on tmpfs");
        host.add_option("--cpus", cpus_, "The processors to keep to, in place of the file's")
            ->delimiter(',')
            ->check(CLI::Range(0, CPU_SETSIZE - 1))
            ->type_name("N,...");
    }

    void add_watch_commands() {
        heading_ = "Watch it";
        command(app_, "status", "Say whether the cluster is safe, and what to do if not. Exits 0 only if it is",
                [this] {
                    Session session(session_);
                    return status(session, wait_) ? EXIT_SUCCESS : EXIT_FAILURE;
                })
            .add_flag("--wait", wait_, "Wait until it is healthy, for up to --timeout");

        CLI::App& ps = remote(app_, "ps", "List processes", [this](Session& session) { cli::ps(session, ps_); });
        ps.add_option("PREFIX,--prefix", ps_.prefix, "Only names that start so, such as meter/");
        ps.add_flag("--parked", ps_.parked, "Only those whose handler failed");
        const CLI::IsMember orders({"name", "busy", "events", "cpu", "memory", "mail"});
        ps.add_option("--sort", ps_.sort, "The order")->check(orders)->capture_default_str();
        ps.add_option("--limit", ps_.limit, "How many")->check(CLI::Range(1U, most_listed))->capture_default_str();
        ps.add_option("--after", ps_.after, "The next page: only names after this one");

        CLI::App& top = remote(app_, "top", "Show the busiest boxes and processes, live",
                               [this](Session& session) { cli::top(session, top_); });
        top.add_option("PREFIX,--prefix", top_.prefix, "Only names that start so");
        top.add_option("--sort", top_.sort, "The order of the processes")->check(orders)->capture_default_str();
        top.add_flag("--shards", top_.shards, "The busiest shards, in place of the processes");
        top.add_option("--limit", top_.limit, "How many of each")
            ->check(CLI::Range(1U, most_listed))
            ->capture_default_str();
        top.add_option("--interval", top_.interval_seconds, "Seconds between pictures")
            ->check(CLI::Range(0.1, most_seconds).description(""))
            ->capture_default_str();
        top.add_option("-n,--count", top_.count, "Stop after so many; by default one, or at a terminal never");

        remote(app_, "history", "Show incidents, how long clients waited, and what operators did",
               [this](Session& session) { cli::history(session, hours_); })
            .add_option("--hours", hours_, "Only so far back; by default all that is kept")
            ->check(CLI::Range(0.0, most_seconds).description(""));
    }

    void add_process_commands() {
        heading_ = "Work with a process";
        CLI::App& send = remote(app_, "send", "Give a process an input, exactly once",
                                [this](Session& session) { cli::send(session, send_); });
        add_process_name(send, send_.process);
        send.add_option("MESSAGE", send_.message, "The message's type, such as Reading")->required();
        send.add_option("JSON", send_.body, "Its fields, or - to read them from standard input")->capture_default_str();
        CLI::Option* producer = send.add_option("--producer", send_.producer, "Number the input as this producer's");
        producer->check(check_fits_header);
        producer->needs(send.add_option("--seq", send_.seq, "That number, from 1")->needs(producer));
        send.add_option("--key", send_.key, "An idempotency key: a repeat within 24 hours is not applied")
            ->check(check_fits_header)
            ->excludes(producer);

        CLI::App& tail =
            remote(app_, "tail", "Follow a process's output", [this](Session& session) { cli::tail(session, tail_); });
        tail.add_option("NAME", tail_.process,
                        "The process, such as meter/17, or all under a prefix, such as 'meter/*'")
            ->required();
        CLI::Option* after =
            tail.add_option("--after", tail_.after, "Start after this record; 0 shows all that are kept");
        tail.add_option("-n,--last", tail_.last, "Start with so many past records")
            ->default_str(std::to_string(TailOptions::usual_last))
            ->excludes(after);
        tail.add_option("--count", tail_.count, "Stop after so many records");
        tail.add_flag_callback(
            "--no-follow", [this] { tail_.follow = false; }, "Stop at the latest record");

        add_process_name(remote(app_, "inspect", "Show a process's state and boxes",
                                [this](Session& session) { inspect(session, name_); }),
                         name_);
        CLI::App& logs = remote(app_, "logs", "Show the lines that a process has written with ctx.log",
                                [this](Session& session) { cli::logs(session, name_, follow_); });
        add_process_name(logs, name_);
        logs.add_flag("-f,--follow", follow_, "Keep showing new lines");
        add_process_name(remote(app_, "kill", "End a process and free its state",
                                [this](Session& session) { cli::kill(session, name_); }),
                         name_);
        add_process_name(remote(app_, "erase", "End a process, and remove its data from every box's memory and disk",
                                [this](Session& session) { cli::erase(session, name_); }),
                         name_);
        CLI::App& resume = remote(app_, "resume", "Let a parked process go on", [this](Session& session) {
            if (!all_ && name_.empty()) throw std::runtime_error("name a process, or give --all");
            all_ ? resume_all(session, name_, failed_event_) : cli::resume(session, name_, failed_event_);
        });
        resume.add_option("NAME", name_, "The process, such as meter/17. With --all, the start of their names");
        resume.add_flag("--all", all_, "Every parked process");
        CLI::Option* const skip =
            resume.add_flag("--skip", failed_event_.skip, "Drop the event that failed, and do not run it again");
        resume.add_flag("--again", failed_event_.again, "Let the event send and emit even if it has done so before")
            ->excludes(skip);
    }

    void add_admin_commands() {
        heading_ = "Change the cluster";
        CLI::App& deploy = remote(app_, "deploy", "Switch every process to new code, keeping its state",
                                  [this](Session& session) { cli::deploy(session, path_, deploy_); });
        deploy.add_option("FILE", path_, "The module")->required();
        CLI::App& rollback = remote(app_, "rollback", "Deploy the module that ran before this one",
                                    [this](Session& session) { cli::rollback(session, deploy_); });
        for (CLI::App* const either : {&deploy, &rollback}) {
            either->add_flag("--check", deploy_.only_check, "Say what would change, and switch nothing");
            either
                ->add_option("--drop", deploy_.drops,
                             "A field, such as Meter.total, or a message whose data may be lost")
                ->type_name("NAME")
                ->allow_extra_args(false)
                ->delimiter(',');
        }

        CLI::App& recover = remote(app_, "recover", "Go on without boxes whose disks are gone for good. May lose data",
                                   [this](Session& session) { cli::recover(session, names_, confirmed_); });
        recover.add_option("BOX,--gone", names_, "The boxes that will never return")->delimiter(',');
        recover.add_flag("--yes", confirmed_, "Accept the risk without being asked");

        remote(app_, "rotate", "Replace the authority and every box's keys, in three steps, without a stop", rotate);
    }

    void add_table_commands() {
        CLI::App& table = command(app_, "table", "Set or show a table that all processes share", nullptr);
        CLI::App& set = remote(table, "set", "Switch every process to a new value, and wait until that is done",
                               [this](Session& session) { set_table(session, name_, path_); });
        set.add_option("NAME", name_, "The table, such as tariffs")->required();
        set.add_option("FILE", path_, "Its value as JSON, or - to read that from standard input")->required();
        remote(table, "get", "Print a table's value as JSON", [this](Session& session) { get_table(session, name_); })
            .add_option("NAME", name_, "The table, such as tariffs")
            ->required();
    }

    void add_box_commands() {
        remote(app_, "upgrade",
               "Switch on what is new, once every box runs the new program. No box can go back afterwards",
               upgrade_cluster);
        remote(app_, "split", "Split shards while they run, and wait until that is done",
               [this](Session& session) { split_shards(session, split_to_); })
            .add_option("--to", split_to_, "How many shards there should be, at least")
            ->required()
            ->check(CLI::Range(1U, most_shards));
        CLI::App& spares = remote(app_, "spares", "Set how many members each shard has beyond three, which only log",
                                  [this](Session& session) { set_spares(session, spares_, backups_); });
        spares.add_option("N", spares_, "0, 1 or 2")->required()->check(CLI::Range(0, 2));
        spares.add_option("--backups", backups_, "How many backups execute: 2, or 1 to save cores")
            ->check(CLI::Range(1, 2));

        CLI::App& box = command(app_, "box", "Add, drain or remove a box", nullptr);
        CLI::App& add = remote(box, "add", "Make room for a new box and write its configuration",
                               [this](Session& session) { add_box(session, add_box_); });
        add.add_option("BOX,--box", add_box_.box, "NAME=ADDRESS:PORT")->required();
        add.add_option("--zone", add_box_.zone, "Its zone");
        add.add_option("--nodes", add_box_.nodes, "Its nodes; by default as on the first box")
            ->check(CLI::Range(1, +most_nodes));

        CLI::App& drain = remote(box, "drain", "Move every copy off a box, and wait until that is done",
                                 [this](Session& session) { drain_box(session, name_, !no_wait_); });
        drain.add_option("BOX", name_, "Its name")->required();
        drain.add_flag("--no-wait", no_wait_, "Return as soon as the draining has begun");

        remote(box, "remove", "Forget a drained or dead box for good",
               [this](Session& session) { remove_box(session, name_); })
            .add_option("BOX", name_, "Its name")
            ->required();
    }

    void add_token_commands() {
        CLI::App& token = command(app_, "token", "Create, list or revoke tokens", nullptr);
        CLI::App& create = remote(token, "create", "Make a token and print its secret, which is shown only once",
                                  [this](Session& session) { create_token(session, token_); });
        create.add_option("NAME", token_.name, "Who it is for")->required();
        create
            .add_option("--role", token_.role,
                        "Each includes those before it. By default read, or send with --messages or --consumer")
            ->check(CLI::IsMember({"read", "send", "admin"}));
        create.add_option("--prefix", token_.prefix, "Only processes whose names start so");
        const std::map<std::string, std::uint64_t> seconds{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
        create.add_option("--expires", token_.expires_in_seconds, "How long it lasts, such as 90d, 12h, 30m or 45s")
            ->transform(CLI::AsNumberWithUnit(seconds, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
            ->type_name("TIME");
        create.add_option("--messages", token_.messages, "It may send only these")
            ->type_name("NAME,...")
            ->allow_extra_args(false)
            ->delimiter(',');
        create
            .add_option("--consumer", token_.consumer,
                        "It may read and acknowledge this consumer, and read nothing else")
            ->type_name("NAME")
            ->check(check_fits_header);
        remote(token, "list", "List the tokens", list_tokens);
        remote(token, "revoke", "End a token and its streams",
               [this](Session& session) { revoke_token(session, name_); })
            .add_option("NAME", name_, "The token's name")
            ->required();
    }

    void add_service_commands() {
        heading_ = "Reach the outside world";
        CLI::App& service = command(app_, "service", "Set, list or remove the services that handlers ask", nullptr);
        CLI::App& set = remote(service, "set", "Say where a service is. This replaces all that was set for it",
                               [this](Session& session) { set_service(session, service_); });
        set.add_option("NAME", service_.name, "As the module declares it")->required();
        set.add_option("--url", service_.url, "An ask of NAME/pay is posted to URL/pay")->required()->type_name("URL");
        set.add_option("--header-file", service_.header_file, "Lines such as Authorization: Bearer SECRET")
            ->type_name("FILE");
        set.add_option("--ca-file", service_.ca_file, "Its authorities, in PEM; by default the system's")
            ->type_name("FILE");
        set.add_option("--at-once", service_.at_once, "Calls under way in the whole cluster; by default 32");
        set.add_option("--quota", service_.quota_bytes, "Waiting calls that slow their askers; by default 256 MiB")
            ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
            ->type_name("BYTES");
        remote(service, "list", "List the services, with their waiting and failing calls", list_services);
        remote(service, "remove", "Stop calling a service. Its calls wait",
               [this](Session& session) { remove_service(session, name_); })
            .add_option("NAME", name_, "The service's name")
            ->required();
    }

    void add_consumer_commands() {
        CLI::App& consumer = command(app_, "consumer", "Set, list or delete durable consumers", nullptr);
        CLI::App& set = remote(consumer, "set", "Make a consumer, or change its quota",
                               [this](Session& session) { set_consumer(session, consumer_); });
        set.add_option("NAME", consumer_.name, "The consumer's name")->required();
        CLI::Option* const prefix =
            set.add_option("--prefix", consumer_.prefix, "Keep the records of processes whose names start so");
        set.add_option("--types", consumer_.types, "Only these records")
            ->type_name("NAME,...")
            ->allow_extra_args(false)
            ->delimiter(',')
            ->needs(prefix);
        set.add_option("--quota,--quota-bytes", consumer_.quota_bytes, "What it may keep; at first 1 GiB")
            ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
            ->type_name("BYTES");
        remote(consumer, "list", "List the consumers, with their backlogs", list_consumers);
        remote(consumer, "delete", "Delete a consumer and the records that it keeps",
               [this](Session& session) { delete_consumer(session, name_); })
            .add_option("NAME", name_, "The consumer's name")
            ->required();
    }

    void add_bridge_command() {
        CLI::App& bridge =
            command(app_, "bridge", "Carry records from or to Kafka: see `tandem bridge kafka --help`", nullptr);
        bridge.fallthrough(false)->prefix_command();
        actions_[&bridge] = [this, &bridge]() -> int { become_bridge(session_, bridge.remaining()); };
    }

    void add_backup_commands() {
        heading_ = "Back up and export";
        remote(app_, "backup", "Copy one consistent cut of the running cluster into a folder",
               [this](Session& session) { backup(session, path_); })
            .add_option("--to", path_, "A new folder, or that of an earlier backup, which this one replaces")
            ->required()
            ->type_name("DIR");
        remote(app_, "restore", "Load a backup into a new cluster of any size, which then waits to be released",
               [this](Session& session) { restore(session, path_); })
            .add_option("--from", path_, "The backup's folder")
            ->required()
            ->type_name("DIR");
        remote(app_, "release", "Let a restored cluster run", release);

        CLI::App& states = remote(app_, "export", "Print the states of many processes, all from one consistent cut",
                                  [this](Session& session) { export_states(session, export_); });
        states.add_option("PREFIX,--prefix", export_.prefix, "Only names that start so, such as meter/");
        states.add_option("--fields", export_.fields, "Only these fields of each state")
            ->type_name("NAME,...")
            ->allow_extra_args(false)
            ->delimiter(',');
        states.add_flag("--csv", export_.csv, "A table in place of JSON lines");
    }

    void add_project_commands() {
        CLI::App& project = command(app_, "new", "Write a small project with a failover test", [this] {
            return new_project(path_, language_ == "cpp" ? Language::cpp : Language::typescript, session_.json);
        });
        project.add_option("DIR", path_, "A new folder, which also names the project")->required();
        project.add_option("--language", language_, "What its processes are written in")
            ->check(CLI::IsMember({"cpp", "typescript"}))
            ->capture_default_str();
        CLI::App& build = command(app_, "build", "Make a module of processes that are written in TypeScript",
                                  [this]() -> int { build_module(build_); });
        build.add_option("FILE", build_.source, "The .ts file that exports the processes' classes")->required();
        build.add_option("--output", build_.output, "The module to write, such as plant.so")
            ->type_name("FILE")
            ->required();
        build.add_option("--with", build_.cpp_files, "A C++ file whose types join the module. One has TANDEM_MODULE")
            ->type_name("FILE")
            ->allow_extra_args(false);
        remote(app_, "schema", "Show the running module's types", [this](Session& session) {
            print_schema(session, as_typescript_);
        }).add_flag("--typescript", as_typescript_, "As a file of types for the TypeScript client");
    }

    void add_tools() {
        heading_ = "Develop";
        add_project_commands();
        CLI::App& replay = command(app_, "replay", "Run a process again from a box's disk, and show each event",
                                   [this] { return cli::replay(replay_, session_.cluster_file, session_.json); });
        add_process_name(replay, replay_.process);
        replay
            .add_option("--data", replay_.data, "A box's data folder; by default those of the cluster that `up` made")
            ->type_name("PATH")
            ->allow_extra_args(false);
        replay
            .add_option("--at", replay_.at, "Stop at this time, such as 2027-01-15T08:00:00Z, or 10m for that long ago")
            ->type_name("TIME");
        replay.add_option("--since", replay_.since, "Show events from this time on")->type_name("TIME");
        replay.add_flag("--run-faults", replay_.run_faults, "Also run an event that crashed, for a debugger to catch");
        CLI::App& inputs = command(app_, "inputs", "List the inputs that a box's journal still holds",
                                   [this] { return cli::list_inputs(replay_.data, inputs_since_); });
        inputs.add_option("--since", inputs_since_, "Such as 2027-01-15T08:00:00Z, or 10m for that long ago")
            ->required()
            ->type_name("TIME");
        inputs.add_option("--data", replay_.data, "A box's data folder; may be repeated")
            ->required()
            ->type_name("PATH");
        command(app_, "bench", "Load a cluster, inject a fault and check every answer", nullptr);  // Run by main.

        heading_ = "";  // Hides those that only Tandem itself runs.
        command(app_, "check-module", "", [this] { return run_check_module(path_); })
            .add_option("FILE", path_)
            ->required();
        command(app_, "describe-module", "", [this] { return run_describe_module(path_); })
            .add_option("FILE", path_)
            ->required();
    }

    CLI::App app_{"Tandem runs millions of small processes on a cluster, and hides the death of its machines.",
                  "tandem"};
    std::map<const CLI::App*, std::function<int()>> actions_;
    std::string heading_;
    std::string inputs_since_;

    SessionOptions session_;
    UpOptions up_;
    PsOptions ps_;
    TopOptions top_;
    std::optional<double> hours_;
    SendOptions send_;
    TailOptions tail_;
    AddBoxOptions add_box_;
    TokenOptions token_;
    ServiceOptions service_;
    ConsumerOptions consumer_;
    DeployOptions deploy_;
    ExportOptions export_;
    ReplayArguments replay_;
    BuildOptions build_;
    std::string language_ = "cpp";
    bool as_typescript_ = false;
    std::filesystem::path path_;
    std::filesystem::path data_;
    bool allow_volatile_data_ = false;
    std::vector<int> cpus_;
    std::string name_;
    std::vector<std::string> names_;
    std::vector<std::string> zones_;
    std::uint16_t box_count_ = 5;
    std::uint16_t first_port_ = 7400;
    bool wait_ = false;
    bool no_wait_ = false;
    std::uint32_t split_to_ = 0;
    unsigned spares_ = 0;
    std::optional<unsigned> backups_;
    FailedEvent failed_event_;
    bool follow_ = false;
    bool all_ = false;
    bool confirmed_ = false;
};

}  // namespace

int run_command_line(int argc, char** argv) {
    return CommandLine().run(argc, argv);
}

}  // namespace tandem::cli
