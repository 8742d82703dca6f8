#include "host/node/node.hpp"

#include <malloc.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "base/os/coarse_clock.hpp"
#include "base/os/cpu_clock.hpp"
#include "base/os/profile.hpp"
#include "base/os/spill_file.hpp"
#include "base/os/turns.hpp"
#include "host/node/guard.hpp"
#include "host/node/module_heap.hpp"
#include "host/node/seal.hpp"
#include "host/node/task_clock.hpp"
#include "io/pipe/node_pipe.hpp"
#include "io/pipe/shelf_memory.hpp"
#include "runtime/deploy/module_folder.hpp"

namespace tandem {
namespace {

// Long enough that a backlog costs few system calls, and short enough that other shards' entries do not wait.
constexpr Duration longest_burst{500};

[[noreturn]] void serve_host(NodeCore& core, NodePipe& pipe) {
    for (bool leads = false;;) {
        if (leads != core.leads_any()) os::set_turns(0, (leads = !leads) ? os::Turns::prompt : os::Turns::patient);
        pipe.receive(/*wait=*/!core.has_backlog());
        if (const std::uint64_t allowed = pipe.exchange_memory_figures(core.memory().resident(), core.memory().on_disk))
            core.set_memory_budget(allowed);
        pipe.consume(core.receive(pipe.inbox(), pipe.outbox()));
        if (core.has_backlog()) {
            const Instant until = steady_now() + longest_burst;
            while (core.has_backlog() && steady_now() < until) core.work(pipe.outbox());
        }
        pipe.flush();
        os::save_profile_now_and_then();
        // Or the node would stay as large as it has ever been. A shard is dropped after a move, never in a failover.
        if (!core.has_backlog() && core.take_dropped()) ::malloc_trim(0);
    }
}

}  // namespace

int run_node(int argc, char** argv) {
    forget_environment();
    NodeOptions options;
    std::filesystem::path modules;
    std::filesystem::path spill;
    std::string first_module;
    GuardOptions guarding;
    {
        CLI::App app("Runs processes for the host that started it");
        app.add_option("--shards", options.shard_count, "How many shards the cluster has")->required();
        app.add_option("--modules", modules, "The folder of module files")->required();
        app.add_option("--spill", spill, "The folder on whose disk backlogs wait")->required();
        app.add_option("--first-module", first_module, "The hash of the module that shards begin with")->expected(0, 1);
        app.add_option("--distrust", options.distrusted, "The id of a chore in which an earlier node died");
        app.add_flag("--trace", guarding.traces, "Keep the id of the running step or chore in the pipe");
        app.add_option("--fatal", guarding.fatal, "The id of one in which earlier nodes were killed");
        app.add_option("--event-mib", guarding.memory_limit_mib, "How much new memory one event may use");
        CLI11_PARSE(app, argc, argv);
    }
    options.first_module = parse_module_hash(first_module);
    options.modules = modules_in(modules, open_sealed);
    options.seal = make_sealed;
    options.spill.file = os::spill_file_in(spill);
    options.cold.file = os::spill_file_in(spill);
    options.clock = steady_now;
    options.handler_time = &sampled_handler_time();
    options.snapshots.clock = os::coarse_now;
    options.splits.cpu_time = [] { return std::chrono::floor<Duration>(os::cpu_time()); };
    InheritedShelf shelf;
    options.shelf = &shelf;

    std::signal(SIGINT, SIG_IGN);  // Ctrl-C reaches the whole process group, and the host needs its nodes to drain.
    ::prctl(PR_SET_NAME, "tandem-node");
    // When memory runs out, a node must go before its host, which holds the log and can start another.
    std::ofstream("/proc/self/oom_score_adj") << 1000;
    NodePipe pipe;
    TaskClock clock(pipe);
    options.on_task = [&clock](work::Task task) { clock.turn_to(task); };
    NodeCore core(options);
    guard_user_code(core.activity(), pipe, guarding);
    zero_allocations_of(core.activity());
    serve_host(core, pipe);
}

}  // namespace tandem
