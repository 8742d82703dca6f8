#include "gateway/history_check.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>

namespace tandem::gateway {
namespace {

// A mark is only the client's word, so a token that may not read the status puts nothing there.
void report_loss(Services& services, const Grant& grant) {
    // All people count as one, since nothing bounds their number.
    if (!services.witnesses_of_loss.insert(grant.person ? std::string(person_mark) : grant.name).second) return;
    const std::string text = fmt::format(
        "the cluster has gone back in time: a client has seen a state that no disk has, as when every data folder is "
        "put back from a copy. What was acknowledged after that copy is lost, and such clients are turned away until "
        "they restart. This is the word of the token {}",
        grant.name);
    sees_cluster(grant) ? services.control.raise_alert(text) : spdlog::warn("{}", text);
}

}  // namespace

std::optional<HistoryMark> parse_history_mark(std::string_view header) {
    HistoryMark mark = 0;
    const auto [end, error] = std::from_chars(header.begin(), header.end(), mark);
    return header.empty() || (error == std::errc() && end == header.end()) ? std::optional(mark) : std::nullopt;
}

void require_history(Services& services, const Grant& grant, HistoryMark seen) {
    switch (services.history().judge(seen)) {
        case ClientHistory::Verdict::stands:
            return;
        case ClientHistory::Verdict::undecided:
            throw Refusal(
                "this box cannot tell yet whether the cluster has all that this client has seen, since some "
                "shards have not answered: try again",
                Status::service_unavailable);
        case ClientHistory::Verdict::box_is_behind:
            throw Refusal("the cluster has been recovered, and this box has not heard of that: try another",
                          Status::service_unavailable);
        case ClientHistory::Verdict::of_former_cluster:
            throw Refusal(
                "tandem recover has made this a new cluster, which may lack what this client has seen of the "
                "former one. To go on with it, start the client again with the new cluster.json",
                Status::gone);
        case ClientHistory::Verdict::is_lost:
            report_loss(services, grant);
            throw Refusal(
                "the cluster went back to an earlier state, and has lost some of what this client has seen. "
                "To go on from there, start the client again",
                Status::gone);
    }
}

}  // namespace tandem::gateway
