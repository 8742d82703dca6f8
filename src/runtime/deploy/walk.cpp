#include "runtime/deploy/walk.hpp"

#include "base/rare.hpp"

namespace tandem::runtime {

void resume_walk(const Turn& turn, Walk& walk) {
    const Walk anew = begin_walk(turn);
    walk.left = std::min(walk.left, anew.left);
    if (walk.shard == anew.shard && walk.edition == anew.edition) return;
    TANDEM_RARE("a deploy's walk begins again after a split");
    walk = anew;
}

}  // namespace tandem::runtime
