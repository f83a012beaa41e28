# usage: ruby work.rb URL...
#
# Has Rails load fixtures from YAML into two tables that refer to each other, for which it turns their foreign keys off.
# It does so twice, as a test suite would. Fails if a row is wrong, or if the keys do not hold again afterwards.
require "active_record"
require "active_record/fixtures"
require "tmpdir"

def check(truth) = truth || raise("a check failed")

ActiveRecord::Base.establish_connection(ARGV.first)
ActiveRecord::Migration.verbose = false
ActiveRecord::Schema.define do
  create_table(:teams) { |table| table.string :name, null: false }
  create_table(:players) { |table| table.string :name; table.references :team, null: false, foreign_key: true }
  add_reference :teams, :captain, null: false, foreign_key: { to_table: :players }
end

class Team < ActiveRecord::Base
  belongs_to :captain, class_name: "Player"
  has_many :players
end

class Player < ActiveRecord::Base
  belongs_to :team
end

Dir.mktmpdir do |folder|
  File.write("#{folder}/teams.yml", "reds: {name: Reds, captain: ann}\n")
  File.write("#{folder}/players.yml", "ann: {name: Ann, team: reds}\nbob: {name: Bob, team: reds}\n")
  2.times do
    ActiveRecord::FixtureSet.reset_cache
    ActiveRecord::FixtureSet.create_fixtures(folder, %w[teams players])
    check Team.first.captain.name == "Ann" && Team.first.players.pluck(:name).sort == %w[Ann Bob]
    check Player.create!(name: "Cy", team: Team.first).id == Player.where(name: %w[Ann Bob]).maximum(:id) + 1
  end
end

begin
  Player.create!(name: "Dee", team_id: -1)
  raise "an orphan was let in"
rescue ActiveRecord::InvalidForeignKey
  nil
end
