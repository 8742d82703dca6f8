// Gets modules onto boxes. An upload is offered to every live box. A box asks the others in turn for a file that it
// finds missing or damaged: when the map first names it, when a node or another box wants it, or on a slow round of
// all. For the errands' thread; files and children are left to a worker.
#pragma once

#include <list>
#include <map>
#include <set>

#include "control/errand_frames.hpp"
#include "control/module_store.hpp"

namespace tandem {

class ModuleExchange {
public:
    // `on_arrival` is called, on any thread, when the store may have come to have enough for a map.
    ModuleExchange(BoxId self, ModuleStore& store, Loop& loop, ErrandLinks& links, std::function<void()> on_arrival);
    void stop() { worker_.stop(); }

    void set_map(MapPtr map);
    void upload(Blob bytes, ModuleOrigin origin, std::function<void(UploadResult)> done);
    // One for each module that a map has named, and that this box has failed to keep.
    [[nodiscard]] std::vector<std::string> alerts() const;

    void on_frame(BoxId from, const errand::OfferModule& offer);
    void on_frame(BoxId from, const errand::WantModule& want);
    void on_frame(BoxId from, const errand::ModuleFile& file);
    void on_frame(BoxId from, const errand::HaveModule& have);
    void on_frame(BoxId from, const errand::CannotKeepModule& failure);

private:
    struct Upload {
        StoredModulePtr module;
        std::function<void(UploadResult)> done;
        Instant deadline;
        std::set<BoxId> holders;
        std::map<BoxId, Instant> offered_until;
    };

    // Stores the bytes on the worker, and then calls `done` on the errands' thread.
    void store(Blob bytes, ModuleOrigin origin, std::function<void(UploadResult)> done);
    void send_from_worker(BoxId to, auto frame);
    // These two are for the worker.
    [[nodiscard]] UploadResult not_kept_by(BoxId box, std::string_view why) const;
    void describe_or_fetch(const std::string& name);
    void fetch_unless_sound(const std::string& name);
    void seek_again(const std::string& name);
    void watch();
    void advance();
    // True once the upload has ended.
    bool advance(Upload& upload, Instant now);

    BoxId self_;
    ModuleStore& store_;
    Loop& loop_;
    ErrandLinks& links_;
    std::function<void()> on_arrival_;
    boost::asio::steady_timer timer_;
    boost::asio::steady_timer watch_timer_;

    MapPtr map_;
    std::list<Upload> uploads_;
    std::set<std::string> sought_;  // Every module that a map has named.
    std::map<std::string, Instant> awaited_until_;
    std::map<std::string, Instant> next_ask_;
    std::map<std::string, std::string> unkept_;  // Why each could not be stored.
    std::size_t asks_ = 0;
    std::size_t scrubs_ = 0;
    Instant next_scrub_;
    Loop worker_{"modules", Loop::Priority::normal};
};

}  // namespace tandem
