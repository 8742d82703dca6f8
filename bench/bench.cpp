#include "bench/bench.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include <boost/json.hpp>

#include "base/os/standard_output.hpp"
#include "bench/conductor.hpp"
#include "bench/consumers.hpp"
#include "bench/figure_format.hpp"
#include "bench/interfaces.hpp"
#include "bench/stage.hpp"

namespace tandem::bench {
namespace {

namespace json = boost::json;

void allow_descriptors(const Options& options) {
    constexpr rlim_t spare = 256;
    const rlim_t needed = rlim_t{options.consoles} + rlim_t{options.boxes} * (options.threads + 8) + spare;
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
    if (limit.rlim_max >= needed) return;
    throw std::runtime_error(
        fmt::format("this run needs {} open files and may have {}: raise `ulimit -Hn` or lower "
                    "--consoles",
                    needed, limit.rlim_max));
}

json::object measure(const Options& options) {
    allow_descriptors(options);
    std::unique_ptr<Testbed> testbed;
    if (options.cluster.empty()) {
        if (!options.quiet) fmt::print(stderr, "Starting {} boxes of {} nodes\n", options.boxes, options.nodes);
        testbed = std::make_unique<Testbed>(options);
        testbed->cluster().wait_healthy(2 * options.patience, is_interrupted);
        testbed->roughen();
    }
    const ClusterFile cluster = testbed ? testbed->cluster().cluster_file() : load_cluster_file(options.cluster);
    if (options.load == Load::interfaces) {
        return {{"ok", true}, {"hardware", describe_hardware()}, {"interfaces", time_interfaces(options, cluster)}};
    }
    if (options.load == Load::consumer) {
        return {{"ok", true}, {"hardware", describe_hardware()}, {"consumers", time_consumers(options, cluster)}};
    }
    const Results results = conduct(options, cluster, testbed.get());
    if (!options.timeline.empty()) write_timeline(results, options.timeline);
    return figures_of(options, results);
}

// Any loss or repeat would have ended the run as a wrong answer.
void print_verdict(const json::object& figures) {
    const auto figure = [&](const char* name) {
        return figures.at(name).is_null() ? 0 : figures.at(name).to_number<double>();
    };
    fmt::print(
        "\nWhat the clients measured:\n"
        "  {:.0f} readings and commands sent: 0 lost, 0 doubled, 0 out of order\n"
        "  {:.0f} records read by {:.0f} consoles and the field devices, with no gap or repeat\n"
        "  usual wait from a reading to its decision: {:.1f} ms\n"
        "  longest pause, through the box's death:    {:.0f} ms\n"
        "  back to three copies of everything after:  {:.0f} ms\n",
        figure("inputs"), figure("records"), figure("consoles"), figure("p50_ms"), figure("longest_wait_ms"),
        figure("repair_ms"));
}

int run_and_report(const Options& options) {
    catch_interrupts();
    json::object figures;
    bool has_figures = false;
    try {
        figures = measure(options);
        has_figures = true;
    } catch (const std::exception& error) {
        figures = {{"ok", false}, {"error", error.what()}, {"seed", options.seed}};
    }
    if (options.json) {
        fmt::print("{}\n", to_text(figures));
    } else if (has_figures) {
        (options.demo ? print_verdict : print_figures)(figures);
    }
    if (figures.at("ok").as_bool()) return 0;
    fmt::print(stderr, "tandem bench: {} (seed {})\n", std::string_view(figures.at("error").as_string()), options.seed);
    return 1;
}

}  // namespace

int run(int argc, char** argv) try {
    const auto parsed = parse_options(argc, argv);
    const int* const early = std::get_if<int>(&parsed);
    const int status = early != nullptr ? *early : run_and_report(std::get<Options>(parsed));
    os::flush_standard_output();
    return status;
} catch (const std::exception& error) {
    fmt::print(stderr, "tandem bench: {}\n", error.what());
    return 1;
}

}  // namespace tandem::bench
