#include "replication/own_links.hpp"

#include "base/rare.hpp"
#include "cluster/tuning.hpp"
#include "replication/context.hpp"

namespace tandem {
namespace {

constexpr std::chrono::milliseconds stall_of_a_bad_link{60};
constexpr std::chrono::seconds loss_remembered{1};
constexpr std::chrono::milliseconds longest_respite{300};  // A link that is dialled anew works until its next loss.
constexpr std::chrono::milliseconds padding_gap{125};      // With every heartbeat, it would itself stall a narrow link.

}  // namespace

void OwnLinks::on_bad_links_of(BoxId box) {
    // Longer, since the next word of it must cross one of those links.
    links_[box].other_end_bad_until = lane_.now + 2 * loss_remembered;
}

bool OwnLinks::has_bad_links(BoxId box) const {
    const auto link = links_.find(box);
    return link != links_.end() && lane_.now < link->second.other_end_bad_until;
}

Duration OwnLinks::sick_for() const {
    return lane_.now - mostly_bad_at_ < longest_respite ? mostly_bad_at_ - first_mostly_bad_at_ : Duration{};
}

bool OwnLinks::take_turn_to_pad(BoxId box) {
    if (!wants_padding_ || lane_.now < links_[box].pad_at) return false;
    links_[box].pad_at = lane_.now + padding_gap;
    return true;
}

void OwnLinks::sweep() {
    const Instant now = lane_.now;
    std::vector<Instant> bad_at;
    std::size_t as_badly_off = 0;
    wants_padding_ = lane_.peers.has_stalled_link();
    for (const Endpoint partner : lane_.peers.partners()) {
        if (!lane_.map->boxes[partner.box].serves()) continue;
        Link& link = links_[partner.box];
        if (lane_.peers.loses_packets_to(partner.box)) {
            link.loses_until = now + loss_remembered;
            if (lane_.peers.is_late(partner.box, now, stall_of_a_bad_link)) link.bad_at = now;
        }
        // This kernel knows nothing of a large packet that was lost on its way here.
        wants_padding_ |= now < link.loses_until || lane_.peers.is_late(partner.box, now, stall_of_a_bad_link);
        bad_at.push_back(link.bad_at);
        as_badly_off += now < link.other_end_bad_until ? 1 : 0;
    }
    // A lost zone has up to half of the partners.
    const std::size_t most = std::max(faulty_at_once + 1, bad_at.size() - bad_at.size() / 4);
    std::ranges::sort(bad_at, std::greater<>{});
    mostly_bad_at_ = most <= bad_at.size() ? bad_at[most - 1] : not_yet;
    if (!stands_aside_) first_mostly_bad_at_ = mostly_bad_at_;
    are_mostly_bad_ = now - mostly_bad_at_ < loss_remembered;
    // If the whole network is bad, clients and shards have nowhere better to go.
    const bool stands_aside = are_mostly_bad_ && as_badly_off < faulty_at_once;
    if (std::exchange(stands_aside_, stands_aside) == stands_aside) return;
    TANDEM_RARE("a lane with bad links stands aside");
    lane_.new_petition = true;  // Brings the report forward.
}

}  // namespace tandem
