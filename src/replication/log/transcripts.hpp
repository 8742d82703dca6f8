// One copy's transcripts (protocol/transcript.hpp): those that its log has, for the node to follow, and those that the
// node has made itself, of entries that it ran with none to follow. What a node has made is only a proposal until the
// committed log has the same. Until then no output may reveal it, and no snapshot may hold it.
#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <deque>
#include <limits>

#include "base/fifo.hpp"
#include "protocol/entry.hpp"
#include "protocol/transcript.hpp"

namespace tandem {

class Transcripts {
public:
    // For a node that has been loaded with the state after that entry.
    explicit Transcripts(LogIndex loaded_at = {}) : committed_through_(loaded_at), executed_(loaded_at) {}

    // The log, from the entry after the load on.
    void read(const Entry& entry);
    void cut_after(LogIndex index);
    void commit_through(LogIndex index);
    // The log has the transcripts of all entries up to here.
    [[nodiscard]] LogIndex logged_through() const {
        return uncommitted_.empty() ? committed_through_ : uncommitted_.back().through;
    }
    [[nodiscard]] LogIndex committed_through() const { return committed_through_; }
    // For an entry up to `logged_through` that the node has not run. The result may lie in `scratch`.
    ByteView logged(LogIndex of, Buffer& scratch) const;

    // The node. `made` is as in from_node::Executed.
    void on_fed_without_transcript(LogIndex index) { fed_without_through_ = index; }
    void on_fed_with_transcript(LogIndex index) { followed_through_ = index; }
    void on_executed(LogIndex index, ByteView made, const std::shared_ptr<const Buffer>& owner = nullptr);
    // What it has made may rest on followed transcripts that the log has lost. Logged, it would declare those empty.
    void forget_node() {
        unsettled_.clear();
        made_.clear();
    }
    void on_went_by_clock(LogIndex index) { went_by_clock_ = std::max(went_by_clock_, index); }
    [[nodiscard]] LogIndex went_by_clock() const { return went_by_clock_; }
    // By its own clock, the node has left out events that the log may yet say to have run.
    [[nodiscard]] bool may_have_left_out_events() const { return went_by_clock_ > compared_through(); }
    // Once those transcripts are committed, a copy that knows of this entry's commit has left out the same.
    [[nodiscard]] LogIndex omissions_logged_at() const { return omissions_logged_at_; }
    // The node may have come to this entry with no transcript, and so have run events that the log says to leave out.
    [[nodiscard]] bool may_have_run_unguided(LogIndex index) const {
        return index <= fed_without_through_ || index > compared_through();
    }
    // Compares what the node has made with what is committed. If they differ, the node must be loaded again.
    [[nodiscard]] bool settle();
    // Up to here, the node's records and replies are those of the committed log. A new primary's node also follows
    // transcripts that are not committed, and the next primary may log others.
    [[nodiscard]] LogIndex settled_through() const {
        return std::min(compared_through(), followed_through_ > committed_through_ ? committed_through_ : all);
    }
    [[nodiscard]] bool has_followed_one_that_was_cut() const { return followed_through_ > logged_through(); }

    // For a primary, which logs what its node has made.
    [[nodiscard]] bool has_unlogged() const {
        return !unsettled_.empty() && unsettled_.back() > logged_through() && !is_in_doubt();
    }
    [[nodiscard]] bool has_unlogged_lines() const {
        return !made_.empty() && made_.back().of > logged_through() && !is_in_doubt();
    }
    [[nodiscard]] std::size_t unlogged_bytes() const;
    // As a backup its node ran ahead of transcripts that are logged, and has yet to be compared with them. Its state
    // may be one that the log does not lead to, so nothing that comes of it may be logged.
    [[nodiscard]] bool is_in_doubt() const { return std::min(executed_, compared_through()) < doubted_through_; }
    // Call it on becoming the primary. Another's pieces may have followed those that this copy logged when it last led.
    void begin_logging();
    // Appends the preface of the next entry, if it needs one. That entry must then be logged.
    void put_preface(LogIndex entry, std::size_t most_bytes, Buffer& out);

private:
    static constexpr LogIndex all{std::numeric_limits<std::uint64_t>::max()};

    struct Piece {
        LogIndex logged_at{};
        LogIndex of{};
        TranscriptPiece::Part part{};
        std::string lines;
    };
    struct Reach {
        LogIndex logged_at{};
        LogIndex through{};
    };
    struct Made {
        LogIndex of{};
        std::string copied;
        std::shared_ptr<const Buffer> owner;  // Of `lent`, for lines that would take too long to copy.
        ByteView lent;
        std::size_t logged_bytes = 0;

        [[nodiscard]] ByteView lines() const { return owner ? lent : copied; }
    };
    using Pieces = boost::iterator_range<std::deque<Piece>::const_iterator>;

    [[nodiscard]] LogIndex compared_through() const { return unsettled_.empty() ? all : unsettled_.front() - 1; }
    [[nodiscard]] Pieces pieces_of(LogIndex of) const;
    [[nodiscard]] bool is_logged_as(LogIndex of, ByteView lines) const;
    // How many of its bytes an earlier term has logged.
    [[nodiscard]] std::size_t logged_start_of(const Made& made) const;

    std::deque<Piece> pieces_;  // In the order of the log, in which `of` never falls.
    Fifo<Reach> uncommitted_;
    LogIndex committed_through_;
    LogIndex executed_;
    LogIndex fed_without_through_{};
    LogIndex followed_through_{};
    LogIndex doubted_through_{};
    LogIndex went_by_clock_{};
    LogIndex omissions_logged_at_{};
    Fifo<LogIndex> unsettled_;  // The entries whose transcripts the node has made,
    std::deque<Made> made_;     // and those of them that are not empty.
};

}  // namespace tandem
