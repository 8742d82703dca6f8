#include "tools/cli/backup/live_cut.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <numeric>

#include "client/rest/layout_json.hpp"
#include "protocol/cut_items.hpp"
#include "tools/cli/moment.hpp"

namespace tandem::cli {
namespace {

ClusterFile starting_at_current_box(const rest::Client& client) {
    ClusterFile cluster = client.cluster();
    std::ranges::rotate(cluster.endpoints, std::ranges::find(cluster.endpoints, client.endpoint()));
    return cluster;
}

std::string target_of_cut(Following following) {
    if (following.every == Duration{}) return "/v1/cuts";
    return fmt::format("/v1/cuts?follows=true&owner={}", following.owner);
}

}  // namespace

ConnectionPool<rest::Client> clients_of(Session& session) {
    return ConnectionPool<rest::Client>([cluster = session.client().cluster(), patience = session.timeout()]() mutable {
        auto client = std::make_shared<rest::Client>(cluster, patience);
        std::ranges::rotate(cluster.endpoints, cluster.endpoints.begin() + 1);
        return client;
    });
}

LiveCut::LiveCut(Session& session, ConnectionPool<rest::Client>& clients, Following following)
    : clients_(clients),
      every_(following.every),
      taken_(session.change({"POST", target_of_cut(following)}).json()),
      cluster_(starting_at_current_box(session.client())),
      path_(fmt::format("/v1/cuts/{}", count_at(taken_, "cut"))),
      units_(boost::json::value_to<std::vector<std::uint64_t>>(taken_.at("units"))),
      keeper_(cut_gives_way_after / 3, [this] {
          tell_cluster({"POST", path_});
      }) {
    cut_ = {.id = count_at(taken_, "cut"),
            .origin = count_at(taken_, "origin"),
            .taken = moment_at(count_at(taken_, "taken_ms")),
            .modules = boost::json::value_to<std::vector<std::string>>(taken_.at("modules")),
            .read_shard = std::bind_front(&LiveCut::read_shard, this),
            .read_module = [&session](const std::string& name) {
                return session.change({.target = "/v1/modules/" + name}).body;
            }};
    // The later of two clocks, so that one which is slow makes no cut look older than it is.
    const WallTime by_machines = std::max(moment_at(count_at(taken_, "box_clock_ms")), local_now());
    if (taken_.as_object().contains("box_clock_ms") && cut_.taken > by_machines + std::chrono::seconds(1))
        cut_.by_machines = by_machines;
    const Layout layout = rest::layout_from(units_.size(), taken_.at("splits"));
    for (ShardId shard = 0; shard < layout.size(); ++shard) cut_.ranges.push_back(layout.range_of(shard));
    if (every_ == Duration{}) progress_.emplace("Backing up", std::reduce(units_.begin(), units_.end()));
}

LiveCut::~LiveCut() {
    tell_cluster({"DELETE", path_});
}

// A failure costs little: the cut's lease ends it, a read finds that it is lost, or the status shows an older backup.
void LiveCut::tell_cluster(const rest::Request& request) const noexcept {
    try {
        rest::Client(cluster_, std::chrono::seconds(8)).call(request);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    }
}

std::vector<std::uint64_t> LiveCut::erasures() const {
    return boost::json::value_to<std::vector<std::uint64_t>>(taken_.at("erasures"));
}

void LiveCut::tell_cluster_it_is_stored() {
    tell_cluster({"POST", fmt::format("{}/stored?taken_ms={}&every_ms={}", path_, milliseconds_of(cut_.taken),
                                      every_ / std::chrono::milliseconds(1))});
}

void LiveCut::read_shard(ShardId shard, const Cut::UseItem& use) {
    constexpr unsigned gone = 410;
    const std::shared_ptr<rest::Client> client = clients_.borrow();
    Buffer partial_item;
    for (std::optional<CutCursor> at = CutCursor{}; at;) {
        const rest::Response response =
            client->call({.target = fmt::format("{}/{}?unit={}&offset={}", path_, shard, at->unit, at->offset)});
        if (response.status == gone) throw CutLost(response.problem());
        if (!response.ok()) throw std::runtime_error(response.problem());
        const auto page = wire::decode<answer::CutPage>(response.body);
        if (!page) throw std::runtime_error("a page of the cut is malformed");
        partial_item.append(page->bytes);
        take_whole_items(partial_item, use);
        if (progress_) progress_->advance((page->next ? page->next->unit : units_[shard]) - at->unit);
        at = page->next;
    }
    if (!partial_item.empty()) throw CutLost("a shard's part of the cut ends in the middle of an item");
    if (shard != 0 || field(taken_, "recoveries").is_null()) return;
    Buffer last;
    put_item(last, item::Recoveries{static_cast<std::uint16_t>(count_at(taken_, "recoveries"))});
    use(last.view());
}

}  // namespace tandem::cli
