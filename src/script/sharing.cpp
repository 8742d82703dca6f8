#include "script/sharing.hpp"

#include <ranges>

#include "script/digest.hpp"
#include "script/errors.hpp"

namespace tandem::script {
namespace {

constexpr std::size_t fuel_for_a_node = 30;
// These come before a kind.
constexpr std::uint32_t mark_of_a_view = 127;
constexpr std::uint32_t mark_of_a_table = 126;
constexpr std::uint32_t mark_of_a_match = 125;
constexpr std::string_view unnamed_object =
    "ctx.state shares an object that it can reach only through an iterator, a bound function, a promise or the like, "
    "so a replay could not find it again. Keep it in a variable";

[[noreturn]] void stray() {
    throw std::invalid_argument("it no longer has the objects that it shares with the process");
}

// The others are looked into by `all_parts_of`, whose labels are names wherever there are any.
bool goes_by_places(std::uint32_t kind) {
    return kind == engine_array || kind == engine_map || kind == engine_set;
}

// Whether `all_parts_of` has given the label to a prototype or an accessor.
bool is_hidden_way(const Engine& engine, Value label) {
    if (has_tag(label, engine_tag_name) || engine.kind_of(label) != engine_string) return false;
    const std::string text = engine.text_of(label);
    return text == "__proto__" || text.starts_with("get ") || text.starts_with("set ");
}

std::vector<Value> keys_in(const Contents& object) {
    std::vector<Value> keys;
    for (std::size_t place = 0; place < object.parts.size(); place += 2) keys.push_back(object.parts[place]);
    return keys;
}

}  // namespace

void Sharing::follow_ways(ItemReader& in, Value use) {
    std::pair<Value, bool> listed{undefined, false};
    std::vector<Value> parts;
    std::size_t next = 0;  // The ways into one holder come in the order of its parts.
    for (std::size_t left = in.number(); left > 0; --left) {
        const std::size_t number = in.number();
        if (number > numbered_.size()) throw Malformed();
        const Value holder = number == 0 ? use : numbered_[number - 1];
        if (!is_object(holder)) throw Malformed();
        Value label = in.item();
        const bool has_places = has_tag(label, engine_tag_int) && goes_by_places(engine_.kind_of(holder));
        if (const std::pair wanted(holder, has_places); std::exchange(listed, wanted) != wanted)
            parts = Contents(engine_, has_places ? holder : engine_(tandem_engine_all_parts_of, holder)).parts;
        if (has_tag(label, engine_tag_name))
            label = engine_(tandem_engine_string_of_name, static_cast<EngineName>(label));
        Value object = undefined;
        if (has_places && static_cast<std::uint32_t>(label) < parts.size())
            object = parts[static_cast<std::uint32_t>(label)];
        for (std::size_t tried = 0; !has_places && object == undefined && tried < parts.size(); tried += 2, next += 2) {
            next %= parts.size();
            if (engine_(tandem_engine_is_same, parts[next], label) != 0) object = parts[next + 1];
        }
        if (!is_object(object)) stray();
        numbered_.push_back(object);
    }
}

Value Sharing::make_again(ItemReader& in, std::uint32_t kind, bool is_rehearsal) {
    if (kind == mark_of_a_view) {
        const Value base = in.object();
        const std::size_t offset = in.number();
        const auto its_kind = static_cast<std::uint32_t>(in.number());
        const Value view = make_view(engine_, its_kind, base, offset, in.number());
        if (view == undefined) stray();
        return view;
    }
    if (kind != engine_other) return make_empty(engine_, kind, kind >= engine_typed_array ? in.number() : 0);
    const std::string name = Constants::name_in(in.text());
    const std::uint64_t hash = in.number();
    const Value constant = program_.constants.find(name);
    if (constant == undefined || (is_rehearsal && Digest(program_, engine_).hash_of_whole(constant) != hash))
        throw std::invalid_argument("the process gave it the constant " + name + ", which has changed");
    return constant;
}

Value Sharing::replay(std::string_view exchange, Value use, bool is_rehearsal) {
    ItemReader in(engine_, program_.to_bigint, exchange, numbered_);
    follow_ways(in, use);
    std::vector<Value> of_tables;
    std::vector<std::pair<Value, std::size_t>> matches;
    for (std::size_t left = in.number(); left > 0; --left) {
        const auto first = static_cast<std::uint32_t>(in.number());
        const std::size_t details = first == mark_of_a_match ? in.number() : 0;
        const bool is_marked = first == mark_of_a_table || first == mark_of_a_match;
        numbered_.push_back(make_again(in, is_marked ? static_cast<std::uint32_t>(in.number()) : first, is_rehearsal));
        if (first == mark_of_a_table) of_tables.push_back(numbered_.back());
        if (first == mark_of_a_match) matches.emplace_back(numbered_.back(), details);
    }
    for (std::size_t left = in.number(); left > 0; --left) {
        const Value object = in.object();
        if (!apply(engine_, in.edit(), object)) stray();
    }
    for (const auto& [match, details] : matches) add_details_of_match(engine_, numbered_.at(details), match);
    for (const Value object : of_tables) of_tables_.add(engine_, object);
    return engine_.keep(in.item());
}

Sharing::Node& Sharing::add_node(Value object) {
    engine_.burn(fuel_for_a_node);
    Node& node = nodes_.emplace_back(Node{engine_.keep(object)});
    nodes_by_object_.emplace(object, &node);
    node.is_constant = program_.constants.label_of(object) != nullptr;
    if (node.is_constant) return node;
    const bool is_data = engine_.kind_of(object) >= engine_object;
    if (is_data) node.contents = Contents(engine_, object);
    node.is_opaque = !is_data || engine_(tandem_engine_hides_some, object) != 0;
    node.hides_objects = !is_data || (node.is_opaque && engine_(tandem_engine_private_field_of, object) != 0);
    return node;
}

Sharing::Node* Sharing::find_node(Value object) const {
    const auto found = is_object(object) ? nodes_by_object_.find(object) : nodes_by_object_.end();
    return found == nodes_by_object_.end() ? nullptr : found->second;
}

bool Sharing::rejoin(Objects& objects, std::int64_t handler, const std::function<void()>& load_process) {
    const NotesAtPath held = objects.let_go(handler);
    for (const auto& [number, id] : held.ids) {
        if (number >= numbered_.size() || find_node(numbered_[number]) != nullptr) stray();
        Node& node = add_node(numbered_[number]);
        node.number = number;
        node.was_held = true;
    }
    if (nodes_.empty()) return false;
    objects.take_back(held.ids, &numbered_);
    load_process();
    exchanges_.emplace_back();
    for (std::size_t place = 0; place < held.objects.size(); ++place) {
        Node& node = nodes_.at(place);
        node.is_own = held.objects[place] != 0;
        if (node.is_own) keep_added_fields(objects, node, held.orders.at(held.objects[place] - 1));
    }
    for (std::size_t place = held.ids.size(); place < nodes_.size(); ++place)
        look_into(&nodes_[place], nodes_[place].object);
    record_changes(/*has_watched_opaque=*/false);
    return true;
}

// The keys of the handler's own objects, as it begins to wait. They tell a field that a deploy adds to its code from
// one that another event deletes. An object with many keys is a dictionary, which no code spells out.
NotesAtPath Sharing::list_keys(const std::vector<std::pair<std::uint32_t, Value>>& held) const {
    constexpr std::size_t most_keys = 100;
    NotesAtPath notes;
    std::map<std::vector<Value>, std::uint32_t> lists;
    for (std::size_t place = 0; place < held.size(); ++place) {
        const Node& node = *find_node(held[place].second);
        if (!node.is_own || node.contents.kind != engine_object || node.contents.parts.size() > 2 * most_keys) continue;
        const auto [list, is_new] = lists.try_emplace(keys_in(node.contents), lists.size() + 1);
        notes.objects.resize(place);
        notes.objects.push_back(list->second);
        if (!is_new) continue;
        std::vector<std::string>& names = notes.orders.emplace_back();
        for (const Value key : list->first) names.push_back(name_of(engine_, static_cast<EngineName>(key)));
    }
    return notes;
}

// The object has just been filled from the process, which lacks such a field unless the deploy gave it a default.
void Sharing::keep_added_fields(const Objects& objects, Node& node, const std::vector<std::string>& earlier_keys) {
    const std::vector<Value>& replayed = node.contents.parts;
    if (node.contents.kind != engine_object || replayed.size() <= 2 * earlier_keys.size()) return;
    const Contents filled(engine_, node.object);
    Edit edit{.traits = filled.traits};
    const auto is_earlier = [&](Value key) {
        return has_tag(key, engine_tag_name) &&
               std::ranges::count(earlier_keys, name_of(engine_, static_cast<EngineName>(key))) != 0;
    };
    // A key that is now spelled in another way must not count twice.
    if (std::cmp_not_equal(std::ranges::count_if(replayed, is_earlier), earlier_keys.size())) return;
    for (std::size_t place = 0; place < replayed.size(); place += 2) {
        const Value key = replayed[place];
        if (is_earlier(key)) continue;
        const auto stored = std::ranges::find(filled.parts, key);
        const Value own = replayed[place + 1];
        if (stored == filled.parts.end()) add_if_new(&node, key, own);
        const Value value = stored == filled.parts.end() ? own : merge_added(objects, node, key, own, stored[1]);
        edit.added.insert(edit.added.end(), {key, value});
    }
    std::ignore = apply(engine_, edit, node.object);
}

// Returns the value of a field that both the handler's new code and the deploy have added. The handler may have its own
// object in a variable too, so that object must stay.
Value Sharing::merge_added(const Objects& objects, Node& holder, Value key, Value own, Value stored) {
    if (!is_object(own) || !is_object(stored) || engine_.kind_of(own) != engine_.kind_of(stored)) return stored;
    const bool is_known = find_node(own) != nullptr || program_.constants.label_of(own) != nullptr;
    const bool is_untouched = is_blank(engine_, stored) || engine_(tandem_engine_are_alike, own, stored) != 0;
    if (is_known && !is_untouched) return stored;
    if (objects.has_id(stored) || (!is_untouched && !is_blank(engine_, own))) {
        const std::string field = name_of(engine_, static_cast<EngineName>(key));
        throw Trap("a deploy has added the field " + field +
                   " to an object of a waiting handler. The handler's new code gives it one object, and the process "
                   "has since got another. Deploy code that leaves the field out before the wait, and then resume");
    }
    add_if_new(&holder, key, own);
    Node* const node = find_node(own);
    if (is_untouched || node == nullptr) return own;
    Contents contents(engine_, stored);
    for (std::size_t place = 0; contents.kind == engine_object && place < contents.parts.size(); place += 2) {
        const Value part = engine_.get(own, static_cast<EngineName>(contents.parts[place]));
        contents.parts[place + 1] = merge_added(objects, *node, contents.parts[place], part, contents.parts[place + 1]);
    }
    fill(engine_, own, contents);
    return own;
}

// Notes the way to each object that the function can reach, or that the handler has put into one that has a node.
void Sharing::look(Value use) {
    exchanges_.emplace_back();
    writes_.begin_step();
    const std::size_t known = nodes_.size();
    if (use != undefined) look_into(nullptr, use);
    for (std::size_t place = 0; place < nodes_.size(); ++place) {
        Node& node = nodes_[place];
        const bool has_changed = place < known && node.contents.kind != engine_other &&
                                 !node.contents.is_still_that_of(engine_, node.object);
        if (has_changed) {
            touched_.push_back(node.object);
            // The function may use this write, even if it then takes the object out of the process.
            node.is_needed |=
                writes_.add(node.object, catch_up(engine_, node.contents, node.object)) && use != undefined;
            node.is_opaque = engine_(tandem_engine_hides_some, node.object) != 0;
        }
        if (has_changed || node.hides_objects || place >= known) look_into(&node, node.object);
    }
}

void Sharing::add_if_new(Node* holder, Value label, Value part) {
    const bool is_new = is_object(part) && static_cast<EngineAddress>(part) > program_.end_of_image &&
                        find_node(part) == nullptr && engine_(tandem_engine_is_scratch, part) == 0;
    if (!is_new) return;
    Node& node = add_node(part);
    node.holder = holder;
    node.label = label;
    node.is_own = true;
    exchanges_.back().found.push_back(&node);
}

void Sharing::look_into(Node* holder, Value object) {
    const bool has_places = holder != nullptr && goes_by_places(holder->contents.kind);
    if (has_places || (holder != nullptr && !holder->is_opaque)) {
        const std::vector<Value>& parts = holder->contents.parts;
        for (std::size_t place = 0; place < parts.size(); ++place) {
            if (is_object(parts[place]))
                add_if_new(holder, has_places ? tagged(engine_tag_int, place) : parts[place - 1], parts[place]);
        }
        if (const Value prototype = engine_(tandem_engine_local_prototype_of, object); prototype != undefined)
            add_if_new(holder, engine_.string("__proto__"), prototype);
        return;
    }
    const Value labelled = engine_(tandem_engine_all_parts_of, object);
    const std::vector<Value> parts = Contents(engine_, labelled).parts;
    for (std::size_t place = 0; place < parts.size(); place += 2) add_if_new(holder, parts[place], parts[place + 1]);
    engine_.release(labelled);
}

Watch Sharing::begin_call(Value use) {
    look(use);
    // Plain data may change. What it leads to has nodes too, so only those that hide something need a walk.
    Watch in_reach;
    const auto is_left_out = [&](Value object) {
        Node* const node = find_node(object);
        if (node == nullptr) unnamed_.insert(object);
        if (node == nullptr || (node->is_opaque && node->watched_in == 0))
            walked_.emplace(object, exchanges_.size() - 1);
        return node != nullptr &&
               (!node->is_opaque || std::exchange(node->watched_in, exchanges_.size()) == exchanges_.size());
    };
    in_reach.add_except(engine_, use, is_left_out);
    const Value others = engine_(tandem_engine_new_collection, engine_array);
    for (const Node& node : nodes_) {
        if (node.is_opaque && node.watched_in != exchanges_.size())
            engine_(tandem_engine_add, others, engine_.keep(node.object), undefined);
    }
    in_reach.add_except(engine_, others, is_left_out);
    return in_reach;
}

Value Sharing::digest(Value use, bool is_rehearsal) {
    Digest digest(program_, engine_);
    const bool is_partial = digest.add_nearest_parts(use);
    if (is_partial && is_rehearsal) {
        engine_.at_a_discount([&] { digest.add_all_parts(use, hashed_, hashed_.list()); });
    } else if (is_partial) {
        digest.add_all_parts(use, hashed_, std::exchange(touched_, {}));
    }
    for (Node& node : nodes_) node.references = engine_.references_to(node.object);  // The function runs next.
    return digest.to_value();
}

void Sharing::end_call(Value process) {
    process_ = process;
    for (Node& node : nodes_) {
        if (engine_.references_to(node.object) > node.references) taken_.emplace_back(&node, exchanges_.size());
    }
    record_changes(/*has_watched_opaque=*/true);
}

void Sharing::record_changes(bool has_watched_opaque) {
    std::vector<Value> given;
    for (Node& node : nodes_) {
        if (node.contents.kind == engine_other || (node.is_opaque && has_watched_opaque)) continue;
        if (node.contents.is_still_that_of(engine_, node.object)) continue;
        const Edit& edit =
            exchanges_.back().edits.emplace_back(&node, catch_up(engine_, node.contents, node.object)).second;
        node.is_needed = true;
        touched_.push_back(node.object);
        given.insert(given.end(), edit.removed.begin(), edit.removed.end());
        given.insert(given.end(), edit.added.begin(), edit.added.end());
    }
    share(std::move(given));
}

void Sharing::hand_over(Value result) {
    exchanges_.back().result = engine_.keep(result);
    share({result});
}

// The handler can now reach these values.
void Sharing::share(std::vector<Value> values) {
    Exchange& exchange = exchanges_.back();
    while (!values.empty()) {
        const Value value = values.back();
        values.pop_back();
        if (!is_object(value)) continue;
        has_had_objects_ = true;
        if (Node* const known = find_node(value)) {
            known->is_needed = true;
            continue;
        }
        if (value == process_)
            throw Trap("ctx.state cannot give its handler the process itself. Return some of its fields");
        if (unnamed_.contains(value)) throw Trap(std::string(unnamed_object));
        Node& node = add_node(value);
        node.is_needed = true;
        node.made_in = exchanges_.size() - 1;
        exchange.made.push_back(&node);
        if (node.is_constant) continue;
        require_plain(engine_, value, "what ctx.state gives to its handler");
        Contents empty;
        empty.kind = node.contents.kind;
        empty.bytes.resize(node.contents.bytes.size());
        exchange.edits.emplace_back(&node, edit_between(engine_, empty, node.contents));
        values.insert(values.end(), node.contents.parts.rbegin(), node.contents.parts.rend());
        node.details = details_of_match(engine_, value);
        values.push_back(node.details);
    }
}

// The process may have had these while a later call ran, and dropped them since. A deploy must add no write to them.
void Sharing::need_briefly_taken() {
    std::vector<Node*> left;
    for (const auto& [node, exchanges] : taken_) {
        if (exchanges + 1 < exchanges_.size()) left.push_back(node);
    }
    for (std::unordered_set<Node*> seen; !left.empty();) {
        Node* const node = left.back();
        left.pop_back();
        if (node == nullptr || node->is_held || node->contents.kind == engine_other || !seen.insert(node).second)
            continue;
        node->is_needed = true;
        for (const Value part : node->contents.parts) left.push_back(find_node(part));
    }
}

// Returns those that the handler shares from now on. Nobody else can change the rest, so they need no id.
std::vector<std::pair<std::uint32_t, Value>> Sharing::number_nodes(const Objects& objects) {
    std::vector<Node*> held;
    const auto hold = [&](Node* node) {
        if (node == nullptr || node->contents.kind == engine_other || of_tables_.contains(node->object)) return;
        if (std::exchange(node->is_held, true)) return;
        held.push_back(node);
        node->is_needed = has_had_objects_ = true;
    };
    for (Node& node : nodes_) {
        if (objects.is_shared(node.object)) hold(&node);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): The list grows.
    for (std::size_t next = 0; next < held.size(); ++next) {
        for (const Value part : held[next]->contents.parts) hold(find_node(part));
    }
    need_briefly_taken();
    for (Node& node : nodes_ | std::views::reverse) {
        if (node.is_needed && node.holder != nullptr) node.holder->is_needed = true;
    }
    for (Exchange& exchange : exchanges_) {
        std::erase_if(exchange.found, [](const Node* node) { return !node->is_needed; });
        for (const std::vector<Node*>* const list : {&exchange.found, &exchange.made}) {
            for (Node* const node : *list) {
                node->number = numbered_.size();
                numbered_.push_back(node->object);
            }
        }
    }
    std::vector<std::pair<std::uint32_t, Value>> numbered;
    numbered.reserve(held.size());
    for (const Node* const node : held) numbered.emplace_back(node->number.value(), node->object);
    return numbered;
}

std::string Sharing::encode(const Exchange& exchange) {
    if (exchange.found.empty() && exchange.made.empty() && exchange.edits.empty() && !exchange.result) return {};
    ItemWriter out(engine_, [&](Value object) { return nodes_by_object_.at(object)->number.value(); });
    out.number(exchange.found.size());
    for (const Node* const node : exchange.found) {
        out.number(node->holder == nullptr ? 0 : node->holder->number.value() + 1);
        out.item(node->label);
        needs_0_7_1_ |= is_hidden_way(engine_, node->label);
    }
    out.number(exchange.made.size());
    for (const Node* const node : exchange.made) {
        needs_0_7_1_ |= of_tables_.contains(node->object) || node->details != undefined;
        if (of_tables_.contains(node->object)) out.number(mark_of_a_table);
        if (node->details != undefined) {
            out.number(mark_of_a_match);
            out.number(find_node(node->details)->number.value());
        }
        if (node->base != nullptr) {
            out.number(mark_of_a_view);
            out.number(node->base->number.value());
            out.number(span_of(engine_, node->object).start - span_of(engine_, node->base->object).start);
        }
        out.number(node->contents.kind);
        if (node->contents.kind >= engine_typed_array) out.number(node->contents.bytes.size());
        if (!node->is_constant) continue;
        out.text(*program_.constants.label_of(node->object));
        out.number(Digest(program_, engine_).hash_of_whole(node->object));
    }
    out.number(exchange.edits.size());
    for (const auto& [node, edit] : exchange.edits) {
        out.number(node->number.value());
        out.edit(edit);
    }
    out.item(exchange.result.value_or(undefined));
    needs_0_7_1_ |= out.has_holes();
    return std::string(out.view());
}

std::vector<std::uint32_t> Sharing::list_fillings() const {
    std::vector<std::uint32_t> fillings;
    for (const Exchange& exchange : exchanges_) {
        std::uint32_t filling = 0;
        for (const auto& [node, edit] : exchange.edits) {
            if (node->made_in == fillings.size() || (edit.added.empty() && edit.bytes.empty())) continue;
            const auto is_given = [&](Value part) {
                return is_object(part) && find_node(part)->made_in == fillings.size();
            };
            filling = std::max(filling, node->is_held && std::ranges::none_of(edit.added, is_given) ? 1U : 2U);
        }
        fillings.push_back(filling);
    }
    return fillings;
}

Writes::Shared Sharing::list_shared() const {
    Writes::Shared shared;
    const auto add = [&](const Node& node) {
        if (node.contents.kind != engine_other && !node.is_unseen)
            shared.emplace_back(node.number.value(), node.object);
    };
    for (const Node& node : nodes_) {
        if (node.was_held || node.is_held) add(node);
    }
    // Nothing tells which of the others the process had for a while, where a later call could see them.
    for (std::size_t place = 0; place + 2 < exchanges_.size(); ++place) {
        for (const std::vector<Node*>* const list : {&exchanges_[place].found, &exchanges_[place].made}) {
            for (const Node* const node : *list) {
                if (!node->is_held) add(*node);
            }
        }
    }
    std::ranges::sort(shared);
    return shared;
}

std::vector<std::string> Sharing::save(Objects& objects, std::int64_t handler, Value process) {
    look(undefined);
    objects.survey(process);
    const auto is_lost = [&](Value object) { return find_node(object) == nullptr && objects.is_shared(object); };
    if (std::ranges::count_if(unnamed_, is_lost) != 0) throw Trap(std::string(unnamed_object));
    link_views(objects);
    const std::vector<std::pair<std::uint32_t, Value>> held = number_nodes(objects);
    objects.hold(handler, held, list_keys(held));
    objects.save();
    std::vector<std::string> encoded;
    encoded.reserve(exchanges_.size());
    for (const Exchange& exchange : exchanges_) encoded.push_back(encode(exchange));
    return encoded;
}

}  // namespace tandem::script
