#include "control/box_search.hpp"

#include <gmock/gmock.h>

#include <set>

namespace tandem {
namespace {

// Five boxes. The last is cut off from all but those in `links_of_last`.
class BoxSearchTest : public testing::Test {
protected:
    static constexpr BoxId last = 4;

    BoxSearchTest() {
        for (BoxId from = 0; from <= last; ++from) {
            boxes.emplace_back(from, [this, from](BoxId to, const control_frame::Search& search) {
                if (std::max(from, to) != last || links_of_last.contains(std::min(from, to)))
                    boxes.at(to).on_frame(from, search);
            });
        }
    }
    std::optional<BoxSearch::Sighting> search_from_first() {
        boxes[0].begin({last});
        for (BoxId witness = 0; witness < last; ++witness) boxes[0].ask(witness);
        return boxes[0].sighting();
    }

    std::set<BoxId> links_of_last;
    std::vector<BoxSearch> boxes;
};

TEST_F(BoxSearchTest, FindsABoxThroughItsOnlyLinkAndNoLongerOnceThatIsCut) {
    for (BoxId witness = 0; witness < last; ++witness) {
        links_of_last = {witness};
        EXPECT_EQ(search_from_first(), BoxSearch::Sighting(last, witness));
    }
    links_of_last.clear();
    EXPECT_EQ(search_from_first(), std::nullopt);
}

TEST_F(BoxSearchTest, IgnoresALateAnswerToAnotherSearch) {
    boxes[0].begin({last});
    boxes[0].on_frame(1, {.step = control_frame::Search::Step::found, .asker = 0, .sought = 3});
    EXPECT_EQ(boxes[0].sighting(), std::nullopt);
}

}  // namespace
}  // namespace tandem
