// The parser of `tandem`'s arguments. Each file beside this one adds the commands of one heading of the help.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>

#include "tools/cli/session.hpp"

namespace tandem::cli {

inline constexpr double most_seconds = 1e6;

// A header loses the spaces around it and ends with its line, so two such names could pass for one.
std::string check_fits_header(const std::string& name);
// Has the option take a length of time, such as 90d or 45s.
CLI::Option* in_seconds(CLI::Option* option);
// These have the option take a prefix, or one process's name, with a star as name_pattern.hpp has it.
CLI::Option* as_prefix(CLI::Option* option);
CLI::Option* as_process_name(CLI::Option* option);
void add_process_name(CLI::App& command, std::string& name);

class CommandLine {
public:
    CommandLine();

    int run(int argc, char** argv);

    [[nodiscard]] CLI::App& root() { return app_; }
    [[nodiscard]] const SessionOptions& session() const { return session_; }

    // A place for options to be read into, which lasts until the command has run.
    template <class Arguments>
    Arguments& keep() {
        const auto arguments = std::make_shared<Arguments>();
        kept_.push_back(arguments);
        return *arguments;
    }

    // For the commands that are added next.
    void begin_heading(std::string heading) { heading_ = std::move(heading); }
    // The action returns the exit status. A command that only has subcommands has none.
    CLI::App& command(CLI::App& parent, const char* name, const char* summary, std::function<int()> action);
    // A command that talks to a cluster, and succeeds unless it throws.
    CLI::App& remote(CLI::App& parent, const char* name, const char* summary, std::function<void(Session&)> action);
    void set_action(const CLI::App& command, std::function<int()> action) { actions_[&command] = std::move(action); }

private:
    [[nodiscard]] std::string chosen_words() const;

    CLI::App app_{"Tandem runs millions of small processes on a cluster, and hides the death of its machines.",
                  "tandem"};
    SessionOptions session_;
    std::map<const CLI::App*, std::function<int()>> actions_;
    std::vector<std::shared_ptr<void>> kept_;
    std::string heading_;
};

void add_local_commands(CommandLine& line);
void add_watch_commands(CommandLine& line);
void add_process_commands(CommandLine& line);
void add_admin_commands(CommandLine& line);
void add_login_commands(CommandLine& line);
void add_outside_commands(CommandLine& line);
void add_backup_commands(CommandLine& line);
void add_develop_commands(CommandLine& line);

}  // namespace tandem::cli
