#include "tools/cli/options/command_line.hpp"

#include "base/os/local_path.hpp"
#include "base/version.hpp"
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/run_command_line.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

constexpr int usage_error = 2;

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

CLI::Option* read_by(CLI::Option* option, std::string (*read)(std::string_view)) {
    const auto rewrite = [read](std::string& given) -> std::string {
        try {
            given = read(given);
            return {};
        } catch (const std::invalid_argument& mistake) {
            return mistake.what();
        }
    };
    return option->transform(CLI::Validator(rewrite, ""));
}

}  // namespace

CLI::Option* as_prefix(CLI::Option* option) {
    return read_by(option, read_prefix);
}

CLI::Option* as_process_name(CLI::Option* option) {
    return read_by(option, read_process_name);
}

std::string check_fits_header(const std::string& name) {
    const bool has_control = std::ranges::any_of(name, [](unsigned char letter) { return std::iscntrl(letter) != 0; });
    if (!name.empty() && !has_control && !name.starts_with(' ') && !name.ends_with(' ')) return {};
    return "must not be empty, have a control character, or begin or end with a space";
}

CLI::Option* in_seconds(CLI::Option* option) {
    const std::map<std::string, std::uint64_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
    return option->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
        ->type_name("TIME");
}

CommandLine::CommandLine() {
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
    add_local_commands(*this);
    add_watch_commands(*this);
    add_process_commands(*this);
    add_admin_commands(*this);
    add_login_commands(*this);
    add_outside_commands(*this);
    add_backup_commands(*this);
    add_develop_commands(*this);
    read_numbers_as_decimal(app_);
    refuse_addresses_as_paths(app_);
}

int CommandLine::run(int argc, char** argv) {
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

std::string CommandLine::chosen_words() const {
    std::string words;
    for (auto chosen = app_.get_subcommands(); !chosen.empty(); chosen = chosen.front()->get_subcommands()) {
        words += chosen.front()->get_name() + " ";
    }
    return words;
}

CLI::App& CommandLine::command(CLI::App& parent, const char* name, const char* summary, std::function<int()> action) {
    CLI::App* command = parent.add_subcommand(name, summary);
    command->group(&parent == &app_ ? heading_ : "Commands");
    command->footer("--cluster, --token, --timeout and --json are explained by `tandem --help`.");
    if (action) set_action(*command, std::move(action));
    return *command;
}

CLI::App& CommandLine::remote(CLI::App& parent, const char* name, const char* summary,
                              std::function<void(Session&)> action) {
    return command(parent, name, summary, [this, action = std::move(action)] {
        Session session(session_);
        action(session);
        return EXIT_SUCCESS;
    });
}

int run_command_line(int argc, char** argv) {
    return CommandLine().run(argc, argv);
}

}  // namespace tandem::cli
