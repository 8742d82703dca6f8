// `tandem split`, `branch` and `spares`.
#include <fmt/format.h>

#include <thread>

#include "tools/cli/admin_commands.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {

void split_shards(Session& session, std::uint32_t to) {
    using namespace std::chrono_literals;
    session.change({"POST", "/v1/split", fmt::format(R"({{"to":{}}})", to)});
    // There may be many rounds, so the timeout counts only the time without progress.
    std::uint64_t done = 0;
    for (Instant deadline = steady_now() + session.timeout(); done < to; std::this_thread::sleep_for(50ms)) {
        const boost::json::value shards = field(session.status(), "shards");
        if (count_at(shards, "splitting") == 0 && count_at(shards, "total") > done) {
            done = count_at(shards, "total");
            deadline = steady_now() + session.timeout();
        }
        if (steady_now() < deadline) continue;
        throw std::runtime_error(
            fmt::format("there are {} shards so far. The rest follow once every shard is safe and no restore is "
                        "under way; see `tandem status`",
                        count_at(shards, "total")));
    }
    if (session.wants_json()) return say_json({{"status", "split"}, {"shards", done}});
    say("The cluster has {}.", count_of(done, "shard", "shards"));
}

void keep_ids_above(Session& session, std::uint64_t plain_id) {
    const rest::Response response =
        session.change({"POST", "/v1/branch", fmt::format(R"({{"ids_above":{}}})", plain_id)});
    session.report(response, fmt::format("Plain ids now exceed {}.", count_at(response.json(), "ids_above")));
}

void set_spares(Session& session, unsigned spares, std::optional<unsigned> backups) {
    const std::string more = backups ? fmt::format(R"(,"backups":{})", *backups) : "";
    const rest::Response response =
        session.change({"PUT", "/v1/spares", fmt::format(R"({{"spares":{}{}}})", spares, more)});
    session.report(
        response,
        fmt::format("Each shard is to have {}, as far as there are boxes. `tandem status` shows the progress.",
                    count_of(spares, "spare", "spares")));
}

}  // namespace tandem::cli
