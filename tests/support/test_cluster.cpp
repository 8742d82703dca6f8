#include "support/test_cluster.hpp"

#include <gtest/gtest.h>

#include <iostream>

#include "base/os/file.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;

LocalCluster::Options options_for(const ClusterShape& shape, const ClusterGround& ground) {
    LocalCluster::Options options{.folder = ground.scratch.path(),
                                  .spec = {.boxes = loopback_boxes(shape.boxes, ground.ports.first()),
                                           .nodes = shape.nodes,
                                           .shards = shape.shards,
                                           .lanes = shape.lanes,
                                           .module = shape.module,
                                           .journal_bytes = shape.journal_bytes},
                                  .program = shape.program};
    if (shape.program != shape.command) {  // As in a cluster that 0.5.1 founded.
        options.spec.spares = 1;
        options.spec.has_sealing_key = false;
    }
    return options;
}

// A crash in a handler is some tests' very purpose, so SEGV and stack overflow are not among these.
bool has_sanitizer_report(const std::string& log) {
    const auto is_in_log = [&](const char* words) { return log.find(words) != std::string::npos; };
    return std::ranges::any_of(
        std::array{"-use-after-", "-buffer-overflow", "double-free", "ERROR: LeakSanitizer", ": runtime error: "},
        is_in_log);
}

std::string describe_health(const LocalCluster& cluster) {
    try {
        const std::optional<std::string> ailment = cluster.find_ailment();
        return ailment ? "the cluster is not healthy: " + *ailment : "the cluster is healthy";
    } catch (const std::exception& error) {
        return fmt::format("the cluster's status cannot be read: {}", error.what());
    }
}

}  // namespace

TestCluster::TestCluster(const ClusterShape& shape)
    : ClusterGround(shape.boxes + shape.more_boxes),
      LocalCluster(options_for(shape, *this)),
      command_(shape.command),
      client_(cluster_file(), patience) {
    start_all();
    wait_healthy(patience);
}

TestCluster::~TestCluster() {
    for (const BoxId box : boxes()) {
        if (const auto exit = unexpected_exit(box)) ADD_FAILURE() << name(box) << " ended by itself, with " << *exit;
    }
    if (test_is_failing()) std::cerr << "--- " << describe_health(*this) << "\n";
    stop_all();
    for (const BoxId box : boxes()) {
        const std::string text = std::filesystem::exists(log(box)) ? os::read_file(log(box)) : "";
        EXPECT_FALSE(has_sanitizer_report(text)) << text;
    }
    if (!test_is_failing()) return;
    for (const BoxId box : boxes()) std::cerr << "--- the end of " << name(box) << "'s log\n" << log_tail(box);
}

void TestCluster::kill_silently(BoxId box) {
    freeze(box);
    const auto is_down = [&] { return status().at("boxes").at(box).at("state") == "down"; };
    EXPECT_TRUE(eventually(is_down)) << name(box) << " was never missed";
    kill(box);
}

json::value TestCluster::send(std::string_view process, std::string_view message, std::string body) {
    return client_.ask({"POST",
                        fmt::format("{}/inputs/{}", rest::process_path(process), message),
                        std::move(body),
                        {{"Idempotency-Key", fmt::format("test-{}", ++inputs_sent_)}}});
}

rest::Request TestCluster::raising(std::string_view producer, std::uint64_t from, std::uint64_t to,
                                   std::map<std::string, std::string> headers) {
    headers["Tandem-Timeline"] =
        client_.call({.target = "/v1/producers/unused/position"}).headers.at("tandem-timeline");
    return {"PUT", fmt::format("/v1/producers/{}/position", producer),
            fmt::format(R"({{"from":{},"to":{}}})", from, to), std::move(headers)};
}

std::vector<BoxId> TestCluster::boxes_of(std::string_view process) {
    const json::value answer = client_.get(rest::process_path(process) + "?state=false");
    std::vector<BoxId> ids;
    for (const json::value& box : answer.at("boxes").as_array()) ids.push_back(box_named(box.as_string()));
    return ids;
}

rest::OutputReader TestCluster::output(std::string_view process, std::optional<std::uint64_t> after) const {
    return {cluster_file(), process, after};
}

std::vector<json::value> TestCluster::records(std::string_view process, std::size_t count) const {
    rest::OutputReader reader = output(process);
    std::vector<json::value> records;
    while (records.size() < count) {
        const auto event = reader.next(patience);
        if (!event) break;
        records.push_back(rest::parse_json(event->data));
    }
    return records;
}

rest::Response TestCluster::call(BoxId box, const rest::Request& request, Duration timeout) const {
    return rest::Connection(cluster_file(), endpoint(box), timeout).call(request, timeout);
}

Outcome TestCluster::tandem(std::vector<std::string> arguments, const std::string& input) const {
    arguments.insert(arguments.end(), {"--cluster", folder().cluster_file()});
    arguments.insert(arguments.begin(), command_);
    return Program(arguments, input).finish();
}

}  // namespace tandem::support
