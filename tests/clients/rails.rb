# Rails: creates its database, migrates, queries, dumps the schema and loads fixtures.

require "active_record"
require "stringio"

def check(truth) = truth || raise("a check failed")
def database = ActiveRecord::Base.connection

ActiveRecord::Base.establish_connection(ENV["DATABASE_URL"])
database.recreate_database("rails")
ActiveRecord::Base.establish_connection(url: URI.join(ENV["DATABASE_URL"], "/rails").to_s)
ActiveRecord::Migration.verbose = false
ActiveRecord::Schema.define(version: 1) do
  enable_extension "plpgsql"
  create_table :shows do |table|
    table.string :title, null: false, index: { unique: true }
    table.decimal :price, precision: 8, scale: 2, default: 1.5
    table.string :tags, array: true, default: []
    table.interval :length
    table.integer :remaining, default: 10
    table.datetime :listed_at, default: -> { "CURRENT_TIMESTAMP" }
  end
  create_table :places do |table|
    table.references :show, foreign_key: true
    table.integer :number
    table.check_constraint "number > 0", name: "positive"
  end
  change_column :places, :number, :bigint
  rename_table :places, :seats
end

class Show < ActiveRecord::Base
  has_many :seats
  attribute :length, :interval
end

class Seat < ActiveRecord::Base
  belongs_to :show
end

show = Show.create!(title: "Opening", length: 90.minutes, tags: ["new"])
show.with_lock { show.seats.create!(number: 1) && show.decrement!(:remaining) }
Show.upsert_all([{ title: "Opening", price: 2 }], unique_by: :title)
check Show.pluck(:length, :tags, :remaining, :price) == [[90.minutes, ["new"], 9, 2]]
check Show.joins(:seats).group(:title).count == { "Opening" => 1 }

dump = ActiveRecord::SchemaDumper.dump(database, StringIO.new).string
['default: -> { "CURRENT_TIMESTAMP" }', 'check_constraint "number > 0"', 'add_foreign_key "seats", "shows"'].each do |line|
  check dump.include?(line)
end

database.insert_fixtures_set({ "shows" => [{ "id" => 50, "title" => "Final" }] }, %w[seats shows])
database.reset_pk_sequence!("shows")
check Show.create!(title: "Encore").id == 51

ActiveRecord::Base.establish_connection(ENV["DATABASE_URL"])
database.drop_database("rails")
