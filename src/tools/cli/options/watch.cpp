// The options of the commands that watch a cluster.
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/waiting_commands.hpp"
#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {
namespace {

constexpr std::uint32_t most_listed = 10000;

struct WatchArguments {
    PsOptions ps;
    TopOptions top;
    std::optional<double> hours;
    bool wait = false;
};

}  // namespace

void add_watch_commands(CommandLine& line) {
    auto& given = line.keep<WatchArguments>();
    line.begin_heading("Watch it");
    line.command(line.root(), "status", "Say whether the cluster is safe, and what to do if not. Exits 0 only if it is",
                 [&] {
                     Session session(line.session());
                     return status(session, given.wait) ? EXIT_SUCCESS : EXIT_FAILURE;
                 })
        .add_flag("--wait", given.wait, "Wait until it is healthy, for up to --timeout");

    CLI::App& ps = line.remote(line.root(), "ps", "List processes", [&](Session& session) {
        given.ps.waiting ? list_waiting(session, given.ps) : cli::ps(session, given.ps);
    });
    as_prefix(ps.add_option("PREFIX,--prefix", given.ps.prefix, "Only names that start so, such as meter/"));
    CLI::Option* const waiting =
        ps.add_flag("--waiting", given.ps.waiting, "List the handlers that wait, with what each awaits");
    ps.add_option("--older", given.ps.older, "Only handlers that began so long ago, such as 1h")->needs(waiting);
    ps.add_flag("--parked", given.ps.parked, "Only those whose handler failed")->excludes(waiting);
    const CLI::IsMember orders({"name", "busy", "events", "cpu", "memory", "mail"});
    ps.add_option("--sort", given.ps.sort, "The order")->check(orders)->excludes(waiting)->capture_default_str();
    ps.add_option("--limit", given.ps.limit, "How many")->check(CLI::Range(1U, most_listed))->capture_default_str();
    ps.add_option("--after", given.ps.after, "The next page: only names after this one");

    CLI::App& top = line.remote(line.root(), "top", "Show the busiest boxes and processes, live",
                                [&](Session& session) { cli::top(session, given.top); });
    as_prefix(top.add_option("PREFIX,--prefix", given.top.prefix, "Only names that start so"));
    top.add_option("--sort", given.top.sort, "The order of the processes")->check(orders)->capture_default_str();
    top.add_flag("--shards", given.top.shards, "The busiest shards, in place of the processes");
    top.add_option("--limit", given.top.limit, "How many of each")
        ->check(CLI::Range(1U, most_listed))
        ->capture_default_str();
    top.add_option("--interval", given.top.interval_seconds, "Seconds between pictures")
        ->check(CLI::Range(0.1, most_seconds).description(""))
        ->capture_default_str();
    top.add_option("-n,--count", given.top.count, "Stop after so many; by default one, or at a terminal never");

    line.remote(line.root(), "history", "Show incidents, how long clients waited, and what operators did",
                [&](Session& session) { cli::history(session, given.hours); })
        .add_option("--hours", given.hours, "Only so far back; by default all that is kept")
        ->check(CLI::Range(0.0, most_seconds).description(""));
}

}  // namespace tandem::cli
