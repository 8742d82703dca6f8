#include "cluster/liveness/exchange.hpp"

namespace tandem {
namespace {

bool is_among(BoxId box, const std::vector<BoxId>& boxes) {
    return std::ranges::count(boxes, box) > 0;
}

std::vector<BoxId> let_in_beside(std::vector<BoxId> serving, std::span<const KeptOut> kept_out) {
    std::vector<BoxId> returning;
    for (const KeptOut& each : kept_out) {
        if (std::ranges::any_of(each.misses, [&](BoxId missed) { return is_among(missed, serving); })) continue;
        serving.push_back(each.box);
        returning.push_back(each.box);
    }
    return returning;
}

}  // namespace

std::optional<Exchange> find_exchange(const std::vector<Trouble>& troubles, std::vector<BoxId> serving,
                                      std::span<const KeptOut> kept_out) {
    std::vector<std::vector<BoxId>> choices(1);
    for (auto one = serving.begin(); one != serving.end(); ++one) {
        choices.push_back({*one});
        for (auto other = std::next(one); other != serving.end(); ++other) choices.push_back({*one, *other});
    }
    std::ranges::stable_sort(choices, {}, [](const std::vector<BoxId>& choice) { return choice.size(); });
    for (const std::vector<BoxId>& leaving : choices) {
        const auto stays = [&](BoxId box) { return !is_among(box, leaving); };
        const auto remains = [&](const Trouble& trouble) { return stays(trouble.waiting) && stays(trouble.awaited); };
        if (std::ranges::any_of(troubles, remains)) continue;
        std::vector<BoxId> staying;
        std::ranges::copy_if(serving, std::back_inserter(staying), stays);
        std::vector<BoxId> returning = let_in_beside(staying, kept_out);
        if (staying.size() + returning.size() >= copies_per_shard) return Exchange{leaving, std::move(returning)};
    }
    return std::nullopt;
}

}  // namespace tandem
