// Typed arrays that lie within one another, of which the handler has some and the process others.
#include "script/sharing.hpp"

namespace tandem::script {
namespace {

constexpr std::string_view unseen_buffer =
    "ctx.state makes a typed array over a buffer of its handler's, so a replay could not give them the same bytes. "
    "Make the array outside ctx.state, or keep a copy from slice";

}  // namespace

// A replay makes each typed array that the process has handed over with bytes of its own, unless it is told that the
// array lies within another. And the handler must hold each stored array that its writes can reach.
void Sharing::link_views(const Objects& objects) {
    struct Array {
        Span span;
        bool is_new;  // No replay has it yet.
        Value object;
    };
    std::vector<Array> arrays;
    for (const Node& node : nodes_) {
        if (node.contents.kind >= engine_typed_array)
            arrays.push_back({span_of(engine_, node.object), node.made_in.has_value(), node.object});
    }
    if (arrays.empty() && walked_.empty()) return;
    for (const Value stored : objects.typed_arrays()) {
        if (find_node(stored) == nullptr) arrays.push_back({span_of(engine_, stored), true, stored});
    }
    std::ranges::stable_sort(
        arrays, {}, [](const Array& each) { return std::tuple(each.span.start, ~each.span.size, each.is_new); });
    for (const Array* base = nullptr; const Array& each : arrays) {
        if (each.span.size == 0) continue;
        if (base == nullptr || each.span.end() > base->span.end()) {
            base = &each;
            if (each.is_new) require_own_buffer(each.object);
        } else if (!each.is_new && find_node(base->object) == nullptr) {
            throw Trap(std::string(unseen_buffer));
        } else if (each.is_new && (find_node(each.object) != nullptr || find_node(base->object) != nullptr)) {
            link_view(each.object, base->object);
        }
    }
}

// A replay gives it bytes of its own, which the handler's DataView or ArrayBuffer would not reach.
void Sharing::require_own_buffer(Value array) const {
    const auto walked = walked_.empty() ? walked_.end() : walked_.find(engine_.get(array, "buffer"));
    if (walked == walked_.end()) return;
    const Node* const node = find_node(array);
    if (node == nullptr || walked->second <= node->made_in) throw Trap(std::string(unseen_buffer));
}

void Sharing::link_view(Value view, Value base) {
    const auto node_for = [&](Value array) -> Node& {
        if (Node* const known = find_node(array)) return *known;
        // It needs no edit. The handler cannot see it, and gets its bytes when it resumes.
        Node& node = add_node(array);
        node.is_unseen = true;
        node.made_in = exchanges_.size() - 1;
        exchanges_.back().made.push_back(&node);
        return node;
    };
    Node& part = node_for(view);
    Node& whole = node_for(base);
    part.base = &whole;
    part.is_needed = whole.is_needed = true;
    if (!whole.made_in || !part.made_in || whole.made_in < part.made_in) return;
    std::erase(exchanges_[*whole.made_in].made, &whole);
    whole.made_in = part.made_in;
    whole.is_unseen = true;
    std::vector<Node*>& made = exchanges_[*part.made_in].made;
    made.insert(made.begin(), &whole);
}

}  // namespace tandem::script
