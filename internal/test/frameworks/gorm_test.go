package frameworks

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"
)

type customer struct {
	gorm.Model
	Email   string         `gorm:"size:80;not null;uniqueIndex;comment:Login"`
	Profile map[string]int `gorm:"type:jsonb;serializer:json"`
	Orders  []order        `gorm:"constraint:OnUpdate:CASCADE,OnDelete:SET NULL"`
}

type order struct {
	ID         uint
	CustomerID *uint   `gorm:"index:one_open_order,unique,where:state = 'open'"`
	State      string  `gorm:"size:10;default:open"`
	Total      float64 `gorm:"type:numeric(14,2);check:total >= 0"`
	Tags       []tag   `gorm:"many2many:order_tags"`
}

type tag struct {
	ID   uint
	Name string `gorm:"unique"`
}

func runGORMProject(t *testing.T, databaseURL string) {
	database, err := gorm.Open(postgres.Open(databaseURL), &gorm.Config{Logger: logger.Discard, TranslateError: true})
	require.NoError(t, err)
	pool, err := database.DB()
	require.NoError(t, err)
	defer func() { assert.NoError(t, pool.Close()) }()

	type firstOrder struct{ ID, Total uint }
	require.NoError(t, database.Table("orders").AutoMigrate(&firstOrder{}))
	require.NoError(t, database.Table("orders").Create(&firstOrder{Total: 2}).Error)
	require.NoError(t, database.AutoMigrate(&customer{}, &order{}))
	var statements []string
	require.NoError(t, database.Callback().Raw().Register("record", func(call *gorm.DB) { statements = append(statements, call.Statement.SQL.String()) }))
	require.NoError(t, database.AutoMigrate(&customer{}, &order{}))
	assert.Empty(t, statements, "a repeated migration changes nothing")

	created := customer{Email: "joão@example.com", Orders: []order{{Total: 1.5, Tags: []tag{{Name: "gift"}}}}}
	require.NoError(t, database.Create(&created).Error)
	upsert := clause.OnConflict{Columns: []clause.Column{{Name: "email"}}, DoUpdates: clause.AssignmentColumns([]string{"profile"})}
	require.NoError(t, database.Transaction(func(transaction *gorm.DB) error {
		assert.ErrorIs(t, transaction.Transaction(func(nested *gorm.DB) error { return nested.Create(&order{CustomerID: &created.ID}).Error }), gorm.ErrDuplicatedKey)
		return transaction.Clauses(upsert).Create(&customer{Email: created.Email, Profile: map[string]int{"tier": 2}}).Error
	}))
	var found customer
	require.NoError(t, database.Preload("Orders.Tags").First(&found, "email ILIKE ?", "JOÃO%").Error)
	assert.Equal(t, []any{2, 1.5, "gift"}, []any{found.Profile["tier"], found.Orders[0].Total, found.Orders[0].Tags[0].Name})
	require.NoError(t, database.Delete(&found).Error)
	require.ErrorIs(t, database.First(&customer{}).Error, gorm.ErrRecordNotFound)
	require.NoError(t, database.Unscoped().Delete(&found).Error)
	var total float64
	require.NoError(t, database.Model(&order{}).Where("customer_id IS NULL").Select("sum(total)").Scan(&total).Error)
	assert.InDelta(t, 3.5, total, 0)
}
