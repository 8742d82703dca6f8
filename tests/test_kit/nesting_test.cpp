// Values that are too deep for a client to read.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>
#include <tandem/test_kit.hpp>

namespace nesting {
namespace {

struct Tree {
    std::vector<Tree> below;
};
TANDEM_FIELDS(Tree, below)

struct Grow {
    int height = 0;
    bool as_reply = false;
};
TANDEM_FIELDS(Grow, height, as_reply)

struct Gardener {
    void on(tandem::Context& ctx, const Grow& grow) {
        Tree tree;
        Tree* top = &tree;
        for (int level = 0; level < grow.height; ++level) top = &top->below.emplace_back();
        grow.as_reply ? ctx.reply(tree) : ctx.emit(tree);
    }
};
TANDEM_FIELDS(Gardener)

void define(tandem::Types& types) {
    types.process<Gardener, Grow>("gardener");
}

TEST(Nesting, BeyondWhatAClientCanReadParksTheProcessAndLosesNoRecord) {
    tandem::TestCluster cluster(&tandem::module_entry<&define>);
    cluster.submit("gardener/modest", Grow{449});
    cluster.submit("gardener/record", Grow{451});
    cluster.submit("gardener/reply", Grow{451, true});
    cluster.run_for(std::chrono::seconds(2));
    EXPECT_EQ(cluster.output<Tree>("gardener/modest").size(), 1);
    for (const char* name : {"gardener/record", "gardener/reply"})
        EXPECT_THAT(cluster.why_parked(name), testing::Optional(testing::HasSubstr("nested more than 900 deep")));
}

}  // namespace
}  // namespace nesting
