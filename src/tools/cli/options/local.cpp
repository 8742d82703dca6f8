// The options of the commands that run a cluster or a box.
#include <fmt/format.h>

#include "control/folder_stamp.hpp"
#include "host/host.hpp"
#include "io/config/kept_addresses.hpp"
#include "io/config/text_file.hpp"
#include "io/storage/file_system.hpp"
#include "tools/cli/kubernetes/pod_commands.hpp"
#include "tools/cli/local_commands.hpp"
#include "tools/cli/migration/commands.hpp"
#include "tools/cli/migration/old_data.hpp"
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

struct LocalArguments {
    UpOptions up;
    std::filesystem::path path;
    std::filesystem::path data;
    std::filesystem::path folder_to_migrate;
    bool allow_volatile_data = false;
    std::vector<int> cpus;
    std::vector<std::string> names;
    std::vector<std::string> zones;
    bool is_for_kubernetes = false;
    kubernetes::Deployment deployment;
    kubernetes::PodPaths pod;
    std::uint16_t box_count = 5;
    std::uint16_t first_port = 7400;
};

void add_shape(CLI::App& command, LocalArguments& given) {
    ClusterSpec& spec = given.up.spec;
    spec.module = grid_module();
    command.add_option("--dir", given.path, "The cluster's folder")->required()->type_name("DIR");
    command.add_option("--nodes", spec.nodes, "Nodes on each box")
        ->check(CLI::Range(1, +most_nodes))
        ->capture_default_str();
    command
        .add_option_function<std::string>(
            "--module", [&spec](const std::string& file) { spec.module = file; },
            "The code to start with; by default the grid example")
        ->type_name("FILE");
    command.add_option("--shards", spec.shards, "To begin with; by default one for every four nodes, and 40 or more")
        ->check(CLI::Range(1U, most_shards));
    command.add_option("--lanes", spec.lanes, "Threads of each host, fixed for life; by default by nodes and cores")
        ->check(CLI::Range(1, +most_lanes));
    command
        .add_option_function<unsigned>(
            "--spares", [&spec](unsigned count) { spec.spares = static_cast<std::uint8_t>(count); },
            "Members of each shard beyond three, which only log; by default 2")
        ->check(CLI::Range(0, 3));
    command
        .add_option("--memory", spec.memory_bytes,
                    "What each box may spend on processes, such as 16GiB; by default half of its machine's")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
        ->check(CLI::Range(std::int64_t{1}, std::numeric_limits<std::int64_t>::max()).description(""))
        ->type_name("BYTES");
}

void add_site_etcd(CLI::App& command, LocalArguments& given) {
    SiteEtcdConfig& etcd = given.up.spec.etcd;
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
    user->needs(command.add_option_function<std::string>("--etcd-password-file", read_password, "That user's password")
                    ->type_name("FILE")
                    ->needs(user));
}

// Returns the two that name the box.
std::array<CLI::Option*, 2> add_box_options(CLI::App& command, LocalArguments& given) {
    CLI::Option* const config = command.add_option("--config", given.path, "The box's .toml file")->type_name("FILE");
    CLI::Option* const data =
        command.add_option("--data", given.data, "The folder for all that the box stores")->type_name("PATH");
    command.add_flag("--allow-volatile-data", given.allow_volatile_data,
                     "Accept a data folder in memory, such as on tmpfs");
    command.add_option("--cpus", given.cpus, "The processors to keep to, in place of the file's")
        ->delimiter(',')
        ->check(CLI::Range(0, CPU_SETSIZE - 1))
        ->type_name("N,...");
    return {config, data};
}

void add_init(CommandLine& line, LocalArguments& given) {
    CLI::App& init = line.command(line.root(), "init", "Write the configuration and keys of a new cluster", [&] {
        ClusterSpec& spec = given.up.spec;
        if (given.is_for_kubernetes) {
            kubernetes::place_in_pods(spec, given.box_count, given.deployment);
            return init_for_kubernetes(ClusterFolder(given.path), spec, given.deployment, line.session().json);
        }
        for (const std::string& box : given.names) spec.boxes.push_back(parse_box_address(box));
        for (const std::string& zone : given.zones) assign_zone(spec.boxes, zone);
        return cli::init(ClusterFolder(given.path), spec, line.session().json);
    });
    add_shape(init, given);
    CLI::Option* const boxes =
        init.add_option("--box", given.names, "Once for each box")->type_name("NAME=ADDRESS:PORT");
    add_site_etcd(init, given);
    CLI::Option* const zones =
        init.add_option("--zone", given.zones, "Boxes that may fail together share a zone")->type_name("BOX=ZONE");
    init.add_option("--name", given.up.spec.names, "One more name for the boxes' certificates, such as a balancer's")
        ->type_name("HOST");

    CLI::Option* const in_pods =
        init.add_flag("--kubernetes", given.is_for_kubernetes, "In place of --box: also write DIR/tandem.yaml")
            ->excludes(boxes, zones);
    init.add_option("--boxes", given.box_count, "How many pods")->capture_default_str()->needs(in_pods);
    in_pods->needs(
        init.add_option("--image", given.deployment.image, "The pods' image")->type_name("IMAGE")->needs(in_pods));
    init.add_option("--namespace", given.deployment.in_namespace, "The pods' namespace")
        ->capture_default_str()
        ->type_name("NAME")
        ->needs(in_pods);
    init.callback([&given] {
        if (given.names.empty() && !given.is_for_kubernetes) throw CLI::RequiredError("--box");
    });
}

void add_pod_commands(CommandLine& line, LocalArguments& given) {
    CLI::App& pod = line.command(line.root(), "pod", "What a pod of `init --kubernetes` runs around its host", {});
    pod.require_subcommand(1);
    CLI::App& join = line.command(pod, "join", "Add this pod's box if it is new, and write its configuration", [&] {
        kubernetes::join(given.pod, line.session());
        return EXIT_SUCCESS;
    });
    join.add_option("--authority", given.pod.authority, "The Secret tandem-authority")->required()->type_name("DIR");
    join.add_option("--data", given.pod.data, "The host's data folder")->required()->type_name("PATH");
    CLI::App& leave =
        line.command(pod, "leave", "Wait until a restart is safe, or drain and remove a box that is scaled away", [&] {
            kubernetes::leave(given.pod.config, line.session());
            return EXIT_SUCCESS;
        });
    for (CLI::App* const command : {&join, &leave})
        command->add_option("--config", given.pod.config, "The box's .toml file")->required()->type_name("FILE");
}

void add_migrate(CommandLine& line, LocalArguments& given) {
    const auto run = [&] {
        if (!given.folder_to_migrate.empty()) {
            migrate_folder(ClusterFolder(given.folder_to_migrate), line.session());
            return EXIT_SUCCESS;
        }
        if (given.data.empty()) throw std::runtime_error("give --config FILE and --data PATH, or else --dir DIR");
        BoxToMigrate box{given.path, given.data};
        if (given.allow_volatile_data) box.host_options.emplace_back("--allow-volatile-data");
        if (!given.cpus.empty()) box.host_options.push_back(fmt::format("--cpus={}", fmt::join(given.cpus, ",")));
        migrate_box(box, line.session());
        return EXIT_SUCCESS;
    };
    CLI::App& migrate = line.command(
        line.root(), "migrate", "Make an earlier release's data fit for this one. Run it on every box at once", run);
    const auto [config, data] = add_box_options(migrate, given);
    config->needs(data->needs(config));
    migrate.add_option("--dir", given.folder_to_migrate, "The folder of a cluster that `up` ran, for all its boxes")
        ->excludes(config)
        ->type_name("DIR");
}

}  // namespace

void add_local_commands(CommandLine& line) {
    auto& given = line.keep<LocalArguments>();
    line.begin_heading("Run a cluster");
    CLI::App& up = line.command(line.root(), "up", "Start or resume a cluster with all its boxes on this machine", [&] {
        given.up.spec.boxes = loopback_boxes(given.box_count, given.first_port);
        given.up.json = line.session().json;
        return cli::up(ClusterFolder(given.path), given.up);
    });
    add_shape(up, given);
    up.add_option("--boxes", given.box_count, "How many boxes")->capture_default_str();
    up.add_option("--port", given.first_port, "The first port; each box takes four")->capture_default_str();
    up.add_flag("--detach", given.up.detach, "Return once the cluster is healthy, and leave it running");

    line.command(line.root(), "down", "Stop the cluster that `up` started",
                 [&] { return down(ClusterFolder(given.path), line.session().json); })
        .add_option("--dir", given.path, "The cluster's folder")
        ->required()
        ->type_name("DIR");

    add_init(line, given);

    CLI::App& host =
        line.command(line.root(), "host", "Run one box. SIGTERM drains it first; SIGINT stops it at once", [&] {
            BoxConfig config = load_box_config(given.path);
            config.folder = std::filesystem::absolute(given.path).parent_path();
            if (!given.cpus.empty()) config.cpus = given.cpus;
            refuse_old_data(given.data, config,
                            fmt::format("--config {} --data {}", given.path.string(), given.data.string()));
            unstamp_if_moved(given.data);
            storage::require_fit_file_system(given.data, given.allow_volatile_data);
            await_own_address(config, std::filesystem::absolute(given.data), complain);
            return run_host(config, std::filesystem::absolute(given.data));
        });
    for (CLI::Option* const option : add_box_options(host, given)) option->required();
    add_pod_commands(line, given);
    add_migrate(line, given);
}

}  // namespace tandem::cli
